// Communicators that are made and freed all the time: by program, between programs, and with a topology.
// Run it as two programs.
#define STEPS 600
#define OMPI_SKIP_MPICXX
#include "exercise.h"

#include <vector>

static int attribute(int key) {
    int *value, found;
    MPI_Comm_get_attr(WORLD, key, &value, &found);
    REQUIRE(found);
    return *value;
}

static void couple(std::vector<double> &field) {
    int program = attribute(MPI_APPNUM), own_size;
    NOTE(program);
    MPI_Comm own, between, merged;
    MPI_Comm_split(WORLD, program, rank, &own);
    MPI_Comm_size(own, &own_size);
    dawdle();
    MPI_Intercomm_create(own, 0, WORLD, program == 0 ? own_size : 0, 7, &between);
    dawdle();

    std::vector<double> theirs(field.size());
    MPI_Allreduce(field.data(), theirs.data(), field.size(), MPI_DOUBLE, MPI_SUM, between);
    MPI_Intercomm_merge(between, program == 0, &merged);
    dawdle();
    MPI_Scan(theirs.data(), field.data(), field.size(), MPI_DOUBLE, MPI_SUM, merged);
    for (MPI_Comm *communicator : {&merged, &between, &own}) MPI_Comm_free(communicator);
}

static void gather_from_neighbours(const std::vector<double> &field) {
    int periodic = 1;
    MPI_Comm ring, copy;
    MPI_Request request;
    MPI_Cart_create(WORLD, 1, &size, &periodic, 0, &ring);
    MPI_Comm_idup(ring, &copy, &request);
    dawdle();
    MPI_Wait(&request, MPI_STATUS_IGNORE);

    std::vector<double> around(2 * field.size());
    MPI_Neighbor_allgather(field.data(), field.size(), MPI_DOUBLE, around.data(), field.size(), MPI_DOUBLE, ring);
    note(around.data(), around.size() * sizeof(double));
    dawdle();
    for (MPI_Comm *communicator : {&copy, &ring}) MPI_Comm_free(communicator);
}

static void step(int number) {
    std::vector<double> field(1 + number);
    fill(field.data(), field.size(), number);
    couple(field);
    gather_from_neighbours(field);
}
