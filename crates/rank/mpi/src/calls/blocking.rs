//! The calls in which a rank may sleep. In any other it only yields its core, which is safe but wasteful.

macro_rules! blocking {
    ($($arguments:tt => $($name:ident)*;)*) => {$($(
        intercept!($name $arguments |real| crate::waiting::blocking(&stringify!($name), real));
    )*)*};
}

blocking! {
    () => MPI_Finalize;
    (a) => MPI_Barrier MPI_Win_wait MPI_File_close;
    (a b) => MPI_Wait MPI_Comm_dup MPI_Win_fence;
    (a b c) => MPI_Waitall MPI_Comm_create;
    (a b c d) => MPI_Waitany MPI_Probe MPI_Comm_split;
    (a b c d e) => MPI_Waitsome MPI_Mprobe MPI_Mrecv MPI_Bcast MPI_File_open;
    (a b c d e f) => MPI_Send MPI_Ssend MPI_Rsend MPI_Allreduce MPI_Scan MPI_Exscan;
    (a b c d e f) => MPI_Reduce_scatter MPI_Reduce_scatter_block MPI_Cart_create MPI_Intercomm_create;
    (a b c d e f g) => MPI_Recv MPI_Reduce MPI_Allgather MPI_Alltoall;
    (a b c d e f g) => MPI_Neighbor_allgather MPI_Neighbor_alltoall;
    (a b c d e f g h) => MPI_Gather MPI_Scatter MPI_Allgatherv MPI_Neighbor_allgatherv;
    (a b c d e f g h i) => MPI_Gatherv MPI_Scatterv MPI_Alltoallv MPI_Alltoallw MPI_Sendrecv_replace;
    (a b c d e f g h i) => MPI_Neighbor_alltoallv MPI_Neighbor_alltoallw;
    (a b c d e f g h i j k l) => MPI_Sendrecv;
}
