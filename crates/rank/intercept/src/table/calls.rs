//! A row for every system call of x86-64 Linux, up to version 7.0.

use super::exceptions::{NO_FLAGS, ONLY_READS_CLOCK, OWN_PROCESS, SAME_IDS};
use super::pointer::Pointer::{Message, Needs, Path, Reads, Sized, Strings, Vectors, Writes};
use super::row::Action::{Clone, Files, InPlace, Kernel, Run};
use super::row::Rule::{Hint, Journalled, Missing, Passes, Refused, RefusedIfHeld, Restored, Translated};
use super::row::Scope::{Everywhere, Rank};
use super::row::{Action, Group, Row, Rule, groups, refused};
use super::{fcntl, futex, ioctl, madvise, prctl, socket_options};
use crate::hooks::hooks;
use crate::{exec, sigsys};
use cutline_image::continuity::addressed::{
    about_group, about_leader, about_priority, about_process, about_thread, about_thread_of_process, own_id,
    queue_signal, send_by_handle, send_signal,
};
use cutline_image::continuity::{clocks, deadlines, faults, host_name, random, timerfd, usage, waits};

/// The sizes of structures, in bytes.
const TIME: usize = 16;
const SIGNALS: usize = 8;
const ACTION: usize = 32;
const STACK: usize = size_of::<libc::stack_t>();

pub const CALLS: &[Group] = groups! {
    Rule::ByCommand, Kernel, "Each command has a row of its own.": [
        SYS_futex => Action::ByCommand(&futex::FUTEX),
        SYS_fcntl => Action::ByCommand(&fcntl::FCNTL),
        SYS_ioctl => Action::ByCommand(&ioctl::IOCTL),
        SYS_madvise => Action::ByCommand(&madvise::MADVISE),
        SYS_prctl => Action::ByCommand(&prctl::PRCTL),
        SYS_arch_prctl => Action::ByCommand(&prctl::ARCH_PRCTL),
        SYS_setsockopt => Action::ByCommand(&socket_options::SETSOCKOPT),
    ];

    Passes, Kernel, "They only ask. An answer about the machine is that of the machine on which the rank runs now.": [
        SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getresuid, SYS_getresgid, SYS_getgroups, SYS_capget,
        SYS_sysinfo, SYS_sysfs, SYS_getcpu, SYS_getrlimit, SYS_getitimer, SYS_timer_gettime,
        SYS_timer_getoverrun, SYS_timerfd_gettime => Run(timerfd::get_time), SYS_rt_sigpending, SYS_sched_get_priority_max,
        SYS_sched_get_priority_min, SYS_mincore, SYS_get_mempolicy, SYS_getcwd => Files, SYS_statfs(Path(0)) => Files,
        SYS_fstatfs, SYS_ustat, SYS_getxattr(Path(0), Path(1)) => Files, SYS_lgetxattr(Path(0), Path(1)) => Files,
        SYS_fgetxattr(Path(1)) => Files,
        SYS_listxattr(Path(0)) => Files, SYS_llistxattr(Path(0)) => Files, SYS_flistxattr => Files,
        SYS_name_to_handle_at, SYS_getsockname, SYS_getpeername, SYS_getsockopt, SYS_cachestat = 451,
        SYS_statmount = 457, SYS_listmount = 458, SYS_lsm_get_self_attr = 459, SYS_lsm_list_modules = 461,
    ];
    Passes, Kernel, "Their effect is over when they return.": [
        SYS_sched_yield, SYS_restart_syscall, SYS_rt_sigreturn => InPlace, SYS_exit, SYS_sync, SYS_syncfs,
        SYS_sync_file_range, SYS_msync, SYS_pidfd_send_signal => Run(send_by_handle),
    ];
    Passes, Kernel, "They move bytes through pipes and sockets, whose own rows decide whether a snapshot can hold them.": [
        SYS_tee, SYS_vmsplice, SYS_sendmmsg, SYS_recvmmsg,
    ];

    Translated, Run(about_thread), "The program keeps its process and thread ids through every restore.": [
        SYS_getpid => Run(own_id), SYS_getppid => Run(own_id), SYS_gettid => Run(own_id),
        SYS_kill => Run(send_signal), SYS_rt_sigqueueinfo => Run(queue_signal), SYS_tkill,
        SYS_tgkill => Run(about_thread_of_process), SYS_rt_tgsigqueueinfo => Run(about_thread_of_process),
        SYS_getpgid => Run(about_leader), SYS_getpgrp => Run(about_leader), SYS_getsid => Run(about_leader),
        SYS_sched_getaffinity, SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_getattr,
        SYS_sched_rr_get_interval, SYS_get_robust_list,
        SYS_getpriority => Run(about_priority), SYS_ioprio_get => Run(about_priority),
    ];
    Translated, Run(host_name::uname), "A rank and its children keep the host name that the rank first saw.": [SYS_uname];
    Translated, Run(clocks::ask), "Clocks and processor time go on from where the snapshot left them.": [
        SYS_clock_gettime(Writes(1, TIME)), SYS_clock_getres, SYS_gettimeofday(Writes(0, TIME), Writes(1, 8)),
        SYS_time(Writes(0, 8)), SYS_getrusage => Run(usage::getrusage),
        SYS_times(Writes(0, size_of::<libc::tms>())) => Run(usage::times),
    ];
    Translated, Kernel, "Neither a snapshot nor a restore cuts a wait short.": [
        SYS_nanosleep(Reads(0, TIME)) => Run(waits::nanosleep),
        SYS_clock_nanosleep(Reads(2, TIME)) => Run(waits::clock_nanosleep),
        SYS_poll => Run(waits::poll),
        SYS_ppoll(Reads(2, TIME), Reads(3, SIGNALS)) => Run(waits::ppoll),
        SYS_select(Reads(4, TIME)) => Run(waits::select),
        SYS_pselect6(Reads(4, TIME), Reads(5, 16)) => Run(waits::pselect),
        SYS_epoll_wait => Run(waits::epoll_wait),
        SYS_epoll_pwait(Reads(4, SIGNALS)) => Run(waits::epoll_wait),
        SYS_epoll_pwait2(Reads(3, TIME), Reads(4, SIGNALS)) => Run(waits::epoll_wait),
        SYS_pause => Run(waits::pause),
        SYS_rt_sigsuspend(Reads(0, SIGNALS)) => Run(waits::sigsuspend),
        SYS_rt_sigtimedwait(Reads(0, SIGNALS), Reads(2, TIME)) => Run(waits::sigtimedwait),
        SYS_sendto => Files, SYS_recvfrom => Files, SYS_sendmsg(Message(1)) => Files, SYS_recvmsg(Message(1)) => Files,
        SYS_wait4 => Files, SYS_waitid => Files, SYS_fsync => Files, SYS_fdatasync => Files,
    ];
    Translated, Run(random::getrandom), "Neither a snapshot nor a restore makes it short, nor a read of `/dev/zero` or `/dev/urandom`.": [SYS_getrandom];
    Translated, Files, "They see files as of their own side of a snapshot, and a file keeps its inode number.": [
        SYS_read, SYS_pread64, SYS_readv(Vectors(1)), SYS_preadv(Vectors(1)), SYS_preadv2(Vectors(1)),
        SYS_stat(Path(0)), SYS_lstat(Path(0)), SYS_fstat, SYS_newfstatat(Path(1)), SYS_statx(Path(1)),
        SYS_access(Path(0)), SYS_faccessat(Path(1)), SYS_faccessat2(Path(1)), SYS_readlink(Path(0), Writes(1, 1)),
        SYS_readlinkat(Path(1), Writes(2, 1)), SYS_getdents64(Needs(1, 1), Writes(1, 1)),
    ];
    Translated, Clone, "New threads, children and programs are intercepted too. `clone` is refused for anything but a POSIX thread or an ordinary child, and so is a statically linked program.": [
        SYS_fork, SYS_vfork, SYS_clone, SYS_clone3(Sized(0, 1)),
        SYS_execve(Path(0), Strings(2)) => Run(exec::exec), SYS_execveat(Path(1), Strings(3)) => Run(exec::exec),
    ];
    Translated, Run(|_, [code, ..]| (hooks().exit)(code as i32)), "A rank that ends with 0 stays until the job ends, so that it can still be saved.": [
        SYS_exit_group,
    ];

    Restored, Kernel, "Memory.": [SYS_brk, SYS_munmap => Files];
    Restored, Kernel, "Signal handlers, masks, stacks and pending signals. `SIGSYS` cannot be blocked.": [
        SYS_rt_sigaction(Reads(1, ACTION), Writes(2, ACTION)) => Run(sigsys::change_action),
        SYS_rt_sigprocmask(Reads(1, SIGNALS)) => Run(faults::change_mask),
        SYS_sigaltstack(Reads(0, STACK), Writes(1, STACK)) => Run(cutline_guest::signal_stack::change),
    ];
    Restored, Kernel, "Timers, with the time that they have left.": [
        SYS_alarm, SYS_setitimer, SYS_timer_create(Reads(1, size_of::<libc::sigevent>())) => Run(deadlines::timer_create),
        SYS_timer_settime(Reads(2, 2 * TIME)) => Run(deadlines::timer_settime), SYS_timer_delete,
    ];
    Restored, Kernel, "What the kernel knows of a thread. Only the C library's own area can be registered with `rseq`, and a thread is bound again if the new machine gives the rank those processors.": [
        SYS_set_tid_address, SYS_set_robust_list, SYS_rseq => Run(cutline_image::rseq),
        SYS_sched_setaffinity => Run(cutline_image::sched_setaffinity),
    ];
    Restored, Kernel, "What the kernel knows of the process.": [
        SYS_setsid => Run(about_leader), SYS_setpgid => Run(about_group), SYS_membarrier, SYS_umask,
        SYS_setrlimit, SYS_prlimit64 => Run(about_process), SYS_chdir(Path(0)) => Files, SYS_fchdir => Files,
    ];
    Restored, Kernel, "NUMA policies and locked memory, [as far as the new machine allows](proc.md#hints).": [
        SYS_mbind, SYS_set_mempolicy, SYS_mlock, SYS_mlock2, SYS_munlock, SYS_mlockall, SYS_munlockall,
    ];
    Restored, Run(about_thread), "Each thread's personality, priorities and scheduling policy, [as far as the new machine allows](proc.md#hints).": [
        SYS_setpriority => Run(about_priority), SYS_ioprio_set => Run(about_priority), SYS_sched_setparam,
        SYS_sched_setscheduler, SYS_sched_setattr, SYS_personality => Kernel,
    ];
    Restored, Files, "Descriptors, with their positions and locks.": [
        SYS_close, SYS_close_range, SYS_dup, SYS_dup2, SYS_dup3, SYS_lseek, SYS_flock,
    ];
    Restored, Kernel, "Descriptors that are not files, with what waits in them. A snapshot refuses the uses that could not come back.": [
        SYS_pipe, SYS_pipe2, SYS_socketpair => Files, SYS_shutdown, SYS_eventfd, SYS_eventfd2, SYS_signalfd, SYS_signalfd4,
        SYS_timerfd_create, SYS_timerfd_settime(Reads(2, 2 * TIME)) => Run(timerfd::set_time),
        SYS_epoll_create, SYS_epoll_create1, SYS_epoll_ctl, SYS_memfd_create,
    ];

    Journalled, Files, "They change a file's bytes.": [
        SYS_write, SYS_pwrite64, SYS_writev(Vectors(1)), SYS_pwritev(Vectors(1)), SYS_pwritev2(Vectors(1)),
        SYS_copy_file_range(Reads(1, 8), Reads(3, 8)), SYS_splice(Reads(1, 8), Reads(3, 8)), SYS_sendfile(Reads(2, 8)),
        SYS_truncate(Path(0)), SYS_ftruncate, SYS_fallocate,
    ];
    Journalled, Files, "They may let the program store to a file. The mapping itself is saved and restored.": [
        SYS_mmap, SYS_mremap, SYS_mprotect,
    ];
    Journalled, Files, "They make, move or remove a name.": [
        SYS_open(Path(0)), SYS_openat(Path(1)), SYS_creat(Path(0)), SYS_mkdir(Path(0)), SYS_mkdirat(Path(1)),
        SYS_mknod(Path(0)), SYS_mknodat(Path(1)), SYS_symlink(Path(0), Path(1)), SYS_symlinkat(Path(0), Path(2)),
        SYS_link(Path(0), Path(1)), SYS_linkat(Path(1), Path(3)), SYS_unlink(Path(0)), SYS_unlinkat(Path(1)),
        SYS_rmdir(Path(0)), SYS_rename(Path(0), Path(1)), SYS_renameat(Path(1), Path(3)), SYS_renameat2(Path(1), Path(3)),
        SYS_bind(Sized(1, 2)),
    ];
    Journalled, Files, "They change a file's mode, owners, times or extended attributes.": [
        SYS_chmod(Path(0)), SYS_fchmod, SYS_fchmodat(Path(1)), SYS_utime(Path(0)), SYS_utimes(Path(0)),
        SYS_futimesat(Path(1)), SYS_utimensat(Path(1)), SYS_setxattr(Path(0), Path(1)), SYS_lsetxattr(Path(0), Path(1)),
        SYS_fsetxattr(Path(1)), SYS_removexattr(Path(0), Path(1)), SYS_lremovexattr(Path(0), Path(1)),
        SYS_fremovexattr(Path(1)), SYS_chown(Path(0)), SYS_lchown(Path(0)), SYS_fchown, SYS_fchownat(Path(1)),
    ];

    Hint, Kernel, "Advice about the page cache.": [SYS_fadvise64, SYS_readahead];
    Hint, Run(about_process), "Where single pages lie. A restore places each by its range's NUMA policy, or else on the rank's node.": [
        SYS_move_pages, SYS_migrate_pages, SYS_set_mempolicy_home_node => Kernel,
    ];

    Missing(libc::ENOSYS), Kernel, "The kernel would read and write files unseen. Libraries fall back on ordinary calls.": [
        SYS_io_setup, SYS_io_destroy, SYS_io_getevents, SYS_io_pgetevents = 333, SYS_io_submit, SYS_io_cancel,
        SYS_io_uring_setup, SYS_io_uring_enter, SYS_io_uring_register,
    ];
    Missing(libc::ENOSYS), Kernel, "They are newer forms of other calls, on which programs fall back.": [
        SYS_openat2, SYS_fchmodat2, SYS_futex_waitv, SYS_futex_wake = 454, SYS_futex_wait = 455, SYS_futex_requeue = 456,
        SYS_setxattrat = 463, SYS_getxattrat = 464, SYS_listxattrat = 465, SYS_removexattrat = 466,
        SYS_file_getattr = 468, SYS_file_setattr = 469,
    ];
    Missing(libc::ENOSYS), Kernel, "Many kernels are built without them, so programs must be ready for that.": [
        SYS_perf_event_open, SYS_userfaultfd, SYS_bpf, SYS_kcmp, SYS_pkey_alloc, SYS_pkey_free, SYS_pkey_mprotect,
        SYS_memfd_secret, SYS_mseal, SYS_map_shadow_stack = 453, SYS_process_madvise, SYS_process_mrelease,
        SYS_pidfd_getfd, SYS_landlock_create_ruleset, SYS_landlock_add_rule, SYS_landlock_restrict_self, SYS_add_key,
        SYS_request_key, SYS_keyctl, SYS_quotactl, SYS_quotactl_fd, SYS_fanotify_init, SYS_fanotify_mark, SYS_syslog,
        SYS_modify_ldt, SYS_lsm_set_self_attr = 460, SYS_listns = 470, SYS_rseq_slice_yield = 471,
    ];
    Missing(libc::ENOSYS), Kernel, "Linux has dropped them, never had them, or keeps them for its own use.": [
        SYS_uselib, SYS__sysctl, SYS_create_module = 174, SYS_get_kernel_syms = 177, SYS_query_module = 178,
        SYS_nfsservctl, SYS_getpmsg, SYS_putpmsg, SYS_afs_syscall, SYS_tuxcall, SYS_security, SYS_set_thread_area,
        SYS_get_thread_area, SYS_lookup_dcookie, SYS_epoll_ctl_old, SYS_epoll_wait_old, SYS_vserver,
        SYS_uretprobe = 335, SYS_uprobe = 336,
    ];
    Missing(libc::ENOSYS), Kernel, "Only the debugger rr answers it. Julia makes the call to find out whether it runs under that.": [
        SYS_rrcall_check_presence = 1008,
    ];

    RefusedIfHeld, Kernel, "A socket may be used for a moment, as the C library does to look up a name. Listening, and a stream to anything but a name service, are refused at the call.": [
        SYS_socket, SYS_connect(Sized(1, 2)) => Files, SYS_listen => Files, SYS_accept, SYS_accept4,
    ];
    RefusedIfHeld, Kernel, "Watches on files and handles on processes may be used between two snapshots.": [
        SYS_inotify_init, SYS_inotify_init1, SYS_inotify_add_watch, SYS_inotify_rm_watch,
        SYS_pidfd_open => Run(about_process),
    ];

    refused(Rank, "use MPI messages, or MPI's own windows"), Kernel, "uses System V shared memory, and no snapshot could restore that": [
        SYS_shmget, SYS_shmat, SYS_shmdt, SYS_shmctl,
    ];
    refused(Rank, "use MPI messages, or the locks of POSIX threads"), Kernel, "uses System V semaphores, and no snapshot could restore them": [
        SYS_semget, SYS_semop, SYS_semtimedop, SYS_semctl,
    ];
    refused(Rank, "use MPI messages"), Kernel, "uses a System V message queue, and no snapshot could restore that": [
        SYS_msgget, SYS_msgsnd, SYS_msgrcv, SYS_msgctl,
    ];
    refused(Rank, "use MPI messages"), Kernel, "uses a POSIX message queue, and no snapshot could restore that": [
        SYS_mq_open, SYS_mq_unlink, SYS_mq_timedsend, SYS_mq_timedreceive, SYS_mq_notify, SYS_mq_getsetattr,
    ];
    Refused { scope: Rank, cure: "use MPI messages", unless: Some(OWN_PROCESS) }, Run(about_process), "reaches into another process's memory, and no snapshot could record that": [
        SYS_process_vm_readv, SYS_process_vm_writev,
    ];
    Refused { scope: Everywhere, cure: "set up the container or namespace first, and run cutline inside it", unless: Some(NO_FLAGS) }, Kernel, "gives a thread its own namespaces, descriptors or working directory": [
        SYS_unshare,
    ];
    refused(Everywhere, "set up the container or namespace first, and run cutline inside it"), Kernel, "changes which files the process sees": [
        SYS_setns, SYS_chroot, SYS_pivot_root, SYS_mount, SYS_umount2, SYS_open_tree, SYS_open_tree_attr = 467,
        SYS_move_mount, SYS_fsopen, SYS_fsconfig, SYS_fsmount, SYS_fspick, SYS_mount_setattr,
    ];
    Refused { scope: Rank, cure: "start cutline as the user that the program should run as", unless: Some(SAME_IDS) }, Kernel, "changes the user or the group that the rank runs as": [
        SYS_setuid, SYS_setgid, SYS_setreuid, SYS_setregid, SYS_setresuid, SYS_setresgid, SYS_setfsuid, SYS_setfsgid,
    ];
    refused(Rank, "start cutline with the rights that the program should have"), Kernel, "changes the rank's rights, and a restore would undo that": [
        SYS_setgroups, SYS_capset, SYS_seccomp,
    ];
    refused(Rank, "attach the debugger from outside the job"), Kernel, "traces a process, and no snapshot could restore that": [
        SYS_ptrace,
    ];
    refused(Everywhere, "use open, getdents64 or mmap instead"), Kernel, "reaches a file in a way that the file journal does not follow": [
        SYS_open_by_handle_at, SYS_getdents, SYS_remap_file_pages,
    ];
    Refused { scope: Everywhere, cure: "do that outside the job", unless: Some(ONLY_READS_CLOCK) }, Kernel, "adjusts the machine's clock": [
        SYS_adjtimex, SYS_clock_adjtime,
    ];
    refused(Everywhere, "do that outside the job"), Kernel, "administers the machine, and no rollback could undo that": [
        SYS_settimeofday, SYS_clock_settime, SYS_sethostname, SYS_setdomainname, SYS_acct, SYS_swapon, SYS_swapoff,
        SYS_reboot, SYS_kexec_load, SYS_kexec_file_load, SYS_init_module, SYS_finit_module, SYS_delete_module,
        SYS_vhangup, SYS_iopl, SYS_ioperm,
    ];
};
