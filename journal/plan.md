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

## Not covered
The network, a shared file system under load, and a state that grows after the first minute.
