/* What the Fortran bindings of MPICH 3.4 to 4.1 import, and the bundled MPICH has under another name. */

int MPII_Comm_get_attr(int communicator, int key, void *value, int *found, int form);

int MPII_Comm_get_attr_fort(int communicator, int key, void *value, int *found, int form) {
    return MPII_Comm_get_attr(communicator, key, value, found, form);
}

/* The bindings of `mpi_f08` read these, and leave it to the C library to fill them in. */
extern int *const MPI_UNWEIGHTED, *const MPI_WEIGHTS_EMPTY;
int *MPIR_C_MPI_UNWEIGHTED, *MPIR_C_MPI_WEIGHTS_EMPTY;

__attribute__((constructor)) static void fill_in_constants(void) {
    MPIR_C_MPI_UNWEIGHTED = MPI_UNWEIGHTED;
    MPIR_C_MPI_WEIGHTS_EMPTY = MPI_WEIGHTS_EMPTY;
}

#define RENAMED(what)                                                        \
    int PMPI_Remove_error_##what(int);                                       \
    int MPIX_Delete_error_##what(int it) { return PMPI_Remove_error_##what(it); } \
    int PMPIX_Delete_error_##what(int it) { return PMPI_Remove_error_##what(it); }

RENAMED(class)
RENAMED(code)
RENAMED(string)
