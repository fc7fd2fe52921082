/* Lets a test keep a program from finishing before its faults have struck, however fast the machine is.
 * Every test program is linked with these. They wait only under cutline, and only until the test asks for
 * the end; a plain run goes at full speed. From Fortran: `call pace()`. */
#ifndef CUES_H
#define CUES_H

/* Sleeps for 20 ms. Call it once a step: 3,000 steps then leave a test a minute. */
void pace(void);

/* Has the test called job.cue(name)? */
int cued(const char *name);

/* Sleeps until it has. */
void await_cue(const char *name);

#endif
