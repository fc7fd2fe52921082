/* Runs a command with the system calls of Linux 4.18: whatever came later fails as it would there. Usage: old_kernel COMMAND... */
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define FAIL(error) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error)
#define ALLOW BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
/* The call is invalid if that argument is above `last`. */
#define UP_TO(call, argument, last) \
    BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 4), LOAD(args[argument]), BPF_JUMP(BPF_JMP | BPF_JGT, last, 0, 1), FAIL(EINVAL), ALLOW

int main(int count, char **words) {
    struct sock_filter rules[] = {
        LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JGT, SYS_rseq, 0, 1), FAIL(ENOSYS),
        UP_TO(SYS_prctl, 0, PR_SET_SPECULATION_CTRL),
        UP_TO(SYS_madvise, 2, 19 /* MADV_KEEPONFORK */),
        UP_TO(SYS_mremap, 3, 3 /* MREMAP_MAYMOVE | MREMAP_FIXED */),
        UP_TO(SYS_memfd_create, 1, 7 /* up to MFD_HUGETLB */),
        UP_TO(SYS_waitid, 0, 2 /* P_PGID */),
        UP_TO(SYS_membarrier, 0, 64 /* MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE */),
        ALLOW,
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (count > 1 && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter))
        execvp(words[1], words + 1);
    perror("old_kernel");
    return 1;
}
