# B1125: Ranks get other variables than from their launcher (fixed)

Independent testing of launching found these, by comparing with the real launchers. Each ended with 0.

| How it showed | Cause | Now |
|---|---|---|
| Under Open MPI 5, `-x DT=450 A : B` missed B | `-x` had the scope of Open MPI 4 | It goes by the programs' MPI. If none shows, and it would matter, the line is refused |
| With `-wdir`, `PWD` named the parent | It was not set | It is set, as by Open MPI. Hydra and `srun` leave it stale, which nobody is likely to rely on |
| `$OMPI_MCA_mca_base_env_list` was ignored | Only the option was looked at | Refused if it would change a variable, since only one launcher obeys it |
| By ssh, `DISPLAY_EVERY` was dropped | Whole names were compared as prefixes | They are compared whole |
| `--export=ALL,A=1` replaced an exported A, and a quoted comma cut a value | `srun` keeps the old value, and the quotes | The old value stays. Quotes are refused |
| `--exclude=NODE` and `-x NODE` left no node out | They were taken for a path and a variable | Refused if they name a node of the job |

**Options.** Refusing every leading `-x` would stop lines that are right for Open MPI 4.

**Cost.** A coupled line of Python programs with a leading `-x NAME=VALUE` needs `--genv` or `--env` in its place.

**Tests.** `tests/tests/launch/launch_lines.rs` runs a table of lines under Open MPI 4 and 5, Hydra and `srun`, and under cutline. The test of B1121 looks for `DISPLAY_EVERY`.
