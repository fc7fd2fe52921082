# `cutline plan`

## The problem
To know whether cutline pays for a model, a user had to run `bench`, read three tables and work the formula by hand.

## Decisions
- The formula and Young's rule are in `cutline_protocol::goodput`, for `--interval auto`, `bench` and `plan` alike.
- The trial stands for one node, and runs as two local ones. The machine then stores twice the state, as a real node does.
- *C* is the figure that `--interval auto` goes by, since a user's program has no meter. *L* and *R* come from the events; *R* is of a silent death, with the coordinator's weighted by one over the nodes.
- *o* is measured by [turns](measuring-overhead.md) against Open MPI, over the lines that both runs print, and after a first snapshot. Where that cannot be done, the report says so and assumes 1%.
- Restart files are costed by the same formula. Unless told, they are written at this disk's speed and at the best interval, which flatters them. cutline is charged for one spare.
- `--check N` runs through N failures afterwards, so that anybody can hold the prediction against a measurement.

## How near it comes
Four runs with `--failure-every 20s --check 3` and a trial of 12 to 18 s, of two ranks and a debug build. They had four cores to themselves, on a machine of 32 with a load of 140 to 280, whose disk they shared.

| Program | Predicted | Measured | |
|---|---|---|---|
| LAMMPS | 55.8% | 55.8% | The only run in which *o* was measured |
| The coupled example | 32.2% | 54.9% | *R* was 10 s, from one loss of each kind. Since then it is the median of three. |
| The coupled example | 54.6% | 45.3% | Not traced |
| LAMMPS | 50.8% | 36.4% | Not traced |

So the aim of two points is **not shown**. The check's two runs come a minute apart, and the machine's speed may have changed between them. [On a quiet machine](final-figures.md#the-prediction-of-cutline-plan) it was within two points in three runs of six.
The prediction also leaves out the slow first seconds after a restore, and the dearer first snapshot then, which count when failures are this frequent.

## Not covered
The network, a shared file system under load, and a state that grows after the first minute.
