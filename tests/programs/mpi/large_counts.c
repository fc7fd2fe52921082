/* Takes each form with large counts if it finds one, as mpi4py does, and prints what arrives. Three ranks. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define TWIN(name) int large_##name() __asm__("MPI_" #name "_c") __attribute__((weak));
TWIN(Sendrecv) TWIN(Reduce_scatter) TWIN(Gatherv) TWIN(Scatterv) TWIN(Allgatherv) TWIN(Alltoallv) TWIN(Alltoallw)
TWIN(Neighbor_allgatherv) TWIN(Neighbor_alltoallv) TWIN(Neighbor_alltoallw)

static int rank, out[16], in[16];
static struct { int narrow[4]; MPI_Count wide[4]; } ones = {{1, 1, 1, 1}, {1, 1, 1, 1}}, places = {{6, 2, 4, 0}, {6, 2, 4, 0}},
    offsets = {{24, 8, 16, 0}, {24, 8, 16, 0}};

static void show(const char *name) {
    int all[3][16];
    MPI_Gather(in, 16, MPI_INT, all, 16, MPI_INT, 0, WORLD);
    for (int i = 0; rank == 0 && i < 3 * 16; i++) printf("%s %d%s", i ? "" : name, all[i / 16][i % 16], i == 47 ? "\n" : "");
    memset(in, 0, sizeof in);
}

#define LIST(it) (is_large ? (void *)it.wide : (void *)it.narrow)
#define AT_ROOT(it) (rank == 1 ? LIST(it) : NULL)
#define ONE ((MPI_Count)1)
#define CALL(name, ...) \
    do { \
        int is_large = large_##name != NULL; \
        (is_large ? large_##name : (int (*)())MPI_##name)(__VA_ARGS__); \
        show(#name); \
    } while (0)

int main(int argc, char **argv) {
    MPI_Comm half, across, shapes[3];
    MPI_Datatype ints[4] = {MPI_INT, MPI_INT, MPI_INT, MPI_INT};
    MPI_Aint bytes[4] = {24, 8, 16, 0};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    for (int i = 0; i < 16; i++) out[i] = 100 * (rank + 1) + i;
    CALL(Sendrecv, out, ONE, MPI_INT, (rank + 1) % 3, 0, in, ONE, MPI_INT, (rank + 2) % 3, 0, WORLD, MPI_STATUS_IGNORE);
    CALL(Reduce_scatter, out, in, LIST(ones), MPI_INT, MPI_SUM, WORLD);
    CALL(Gatherv, out, ONE, MPI_INT, in, AT_ROOT(ones), AT_ROOT(places), MPI_INT, 1, WORLD);
    CALL(Scatterv, out, AT_ROOT(ones), AT_ROOT(places), MPI_INT, in, ONE, MPI_INT, 1, WORLD);

    MPI_Comm_split(WORLD, rank == 0, 0, &half);
    MPI_Intercomm_create(half, 0, WORLD, rank == 0, 0, &across);
    for (int i = 0; i < 2; i++) {
        MPI_Comm among = i ? across : WORLD;
        CALL(Allgatherv, out, ONE, MPI_INT, in, LIST(ones), LIST(places), MPI_INT, among);
        CALL(Alltoallv, out, LIST(ones), LIST(places), MPI_INT, in, LIST(ones), LIST(places), MPI_INT, among);
        CALL(Alltoallw, out, LIST(ones), LIST(offsets), ints, in, LIST(ones), LIST(offsets), ints, among);
    }

    MPI_Cart_create(WORLD, 2, (int[]){3, 1}, (int[]){1, 0}, 0, &shapes[0]);
    MPI_Graph_create(WORLD, 3, (int[]){2, 3, 4}, (int[]){1, 2, 0, 0}, 0, &shapes[1]);
    MPI_Dist_graph_create_adjacent(WORLD, rank ? 1 : 0, (int[]){0}, MPI_UNWEIGHTED, rank ? 0 : 2, (int[]){1, 2},
                                   MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &shapes[2]);
    for (int i = 0; i < 3; i++) {
        CALL(Neighbor_allgatherv, out, ONE, MPI_INT, in, LIST(ones), LIST(places), MPI_INT, shapes[i]);
        CALL(Neighbor_alltoallv, out, LIST(ones), LIST(places), MPI_INT, in, LIST(ones), LIST(places), MPI_INT, shapes[i]);
        CALL(Neighbor_alltoallw, out, LIST(ones), bytes, ints, in, LIST(ones), bytes, ints, shapes[i]);
    }
#if MPI_VERSION < 4
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    if (large_Gatherv && large_Gatherv(out, ONE << 31, MPI_INT, in, NULL, NULL, MPI_INT, 1, WORLD) != MPI_ERR_ARG) return 1;
#endif
    return MPI_Finalize();
}
