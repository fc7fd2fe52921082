/* Messages for groups that do not use MPI, and two hints for any program. See docs/guides/groups.md.
 *
 * There is nothing to link: under `cutline run` each call finds the library that is preloaded there. Anywhere else
 * the hints do nothing, the program is rank 0 of 1, and a send or a receive ends it. Any thread may call. */
#ifndef CUTLINE_H
#define CUTLINE_H

#include <dlfcn.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>

/* For a receive: from any rank, or with any tag. */
#define CUTLINE_ANY (-1)

typedef struct {
    int from;
    int tag;
    size_t bytes;
} cutline_envelope;

/* Declares `call`, which is cutline's function or null. Weak symbols would stay null in a program that is not
 * position-independent. */
#define CUTLINE_FIND_(name, result, parameters)                                          \
    static void *address;                                                                \
    static char is_known;                                                                \
    union { void *address; result(*function) parameters; } call;                         \
    if (!__atomic_load_n(&is_known, __ATOMIC_ACQUIRE)) {                                 \
        __atomic_store_n(&address, dlsym(NULL, "cutline_v1_" name), __ATOMIC_RELAXED);   \
        __atomic_store_n(&is_known, 1, __ATOMIC_RELEASE);                                \
    }                                                                                    \
    call.address = __atomic_load_n(&address, __ATOMIC_RELAXED)

static inline void cutline_require_(const void *address) {
    if (address) return;
    fputs("cutline: this program sends messages, so start it with `cutline run`\n", stderr);
    exit(1);
}

/* From 0 to cutline_size() - 1. */
static inline int cutline_rank(void) {
    CUTLINE_FIND_("rank", int, (void));
    return call.address ? call.function() : 0;
}

static inline int cutline_size(void) {
    CUTLINE_FIND_("size", int, (void));
    return call.address ? call.function() : 1;
}

/* Returns when the buffer may be used again. Above 64 KiB, that is once a receive has taken the message. A tag is
 * any number that is not negative. */
static inline void cutline_send(int to, int tag, const void *buffer, size_t bytes) {
    CUTLINE_FIND_("send", void, (int, int, const void *, size_t));
    cutline_require_(call.address);
    call.function(to, tag, buffer, bytes);
}

/* Waits for the oldest message from that rank with that tag. One that does not fit ends the job. */
static inline cutline_envelope cutline_receive(int from, int tag, void *buffer, size_t capacity) {
    CUTLINE_FIND_("receive", cutline_envelope, (int, int, void *, size_t));
    cutline_require_(call.address);
    return call.function(from, tag, buffer, capacity);
}

/* Asks for a snapshot of the whole group, cut after this call. Returns at once. One rank's asking is enough. */
static inline void cutline_snapshot(void) {
    CUTLINE_FIND_("snapshot", void, (void));
    if (call.address) call.function();
}

/* Leaves scratch memory out of snapshots. It must not be read, written or freed until cutline_keep. */
static inline void cutline_leave_out(void *scratch, size_t bytes) {
    CUTLINE_FIND_("leave_out", void, (void *, size_t));
    if (call.address) call.function(scratch, bytes);
}

/* Takes it back into use. Each byte holds what it did before, or zero: write it before reading it. */
static inline void cutline_keep(void *scratch, size_t bytes) {
    CUTLINE_FIND_("keep", void, (void *, size_t));
    if (call.address) call.function(scratch, bytes);
}

#undef CUTLINE_FIND_
#endif
