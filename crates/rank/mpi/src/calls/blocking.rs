//! The calls in which a rank may sleep, and in which a deadlock can be proved. In any other it only yields its core.

macro_rules! blocking {
    ($($arguments:tt => $($name:ident)*;)*) => {$($(
        intercept!($name $arguments |real| crate::waiting::blocking(&stringify!($name), real));
    )*)*};
}

macro_rules! blocking_with_counts {
    ($($arguments:tt $wide:tt => $($name:ident)*;)*) => {$($(
        intercept!($name $arguments $wide |real| crate::waiting::blocking(&stringify!($name), real));
    )*)*};
}

blocking! {
    () => MPI_Finalize;
    (a) => MPI_Barrier MPI_Comm_disconnect MPI_Win_wait MPI_Win_complete MPI_File_sync;
    (a b) => MPI_Wait MPI_Comm_dup MPI_Win_fence;
    (a b) => MPI_File_set_size MPI_File_preallocate MPI_File_set_info MPI_File_set_atomicity;
    (a b c) => MPI_Waitall MPI_Comm_create MPI_Comm_dup_with_info MPI_Intercomm_merge MPI_Cart_sub MPI_Win_start;
    (a b c) => MPI_File_read_all_end MPI_File_read_at_all_end MPI_File_read_ordered_end;
    (a b c) => MPI_File_write_all_end MPI_File_write_at_all_end MPI_File_write_ordered_end;
    (a b c d) => MPI_Waitany MPI_Probe MPI_Comm_split MPI_Comm_create_group;
    (a b c d e) => MPI_Waitsome MPI_Mprobe MPI_Comm_split_type;
    (a b c d e f) => MPI_Cart_create MPI_Graph_create MPI_Intercomm_create MPI_File_set_view;
    (a b c d e f g h i) => MPI_Dist_graph_create;
    (a b c d e f g h i j) => MPI_Dist_graph_create_adjacent;
}

blocking_with_counts! {
    (a b c d) [c: count] => MPI_File_read_all_begin MPI_File_write_all_begin;
    (a b c d e) [b: count] => MPI_Mrecv MPI_Bcast;
    (a b c d e) [c: count] => MPI_File_read_all MPI_File_write_all;
    (a b c d e) [d: count] => MPI_File_read_at_all_begin MPI_File_write_at_all_begin;
    (a b c d e f) [b: count] => MPI_Send MPI_Ssend MPI_Rsend;
    (a b c d e f) [c: count] => MPI_Allreduce MPI_Scan MPI_Exscan MPI_Reduce_scatter_block;
    (a b c d e f) [c: members(f)] => MPI_Reduce_scatter;
    (a b c d e f) [d: count] => MPI_File_read_at_all MPI_File_write_at_all;
    (a b c d e f g) [b: count] => MPI_Recv;
    (a b c d e f g) [c: count] => MPI_Reduce;
    (a b c d e f g) [b: count, e: count] => MPI_Allgather MPI_Alltoall MPI_Neighbor_allgather MPI_Neighbor_alltoall;
    (a b c d e f g h) [b: count, e: count] => MPI_Gather MPI_Scatter;
    (a b c d e f g h) [b: count, e: peers(h), f: peers(h)] => MPI_Allgatherv;
    (a b c d e f g h) [b: count, e: sources(h), f: sources(h)] => MPI_Neighbor_allgatherv;
    (a b c d e f g h i) [b: count] => MPI_Sendrecv_replace;
    (a b c d e f g h i) [b: count, e: peers(i), f: peers(i)] => MPI_Gatherv;
    (a b c d e f g h i) [b: peers(i), c: peers(i), f: count] => MPI_Scatterv;
    (a b c d e f g h i) [b: peers(i), c: peers(i), f: peers(i), g: peers(i)] => MPI_Alltoallv MPI_Alltoallw;
    (a b c d e f g h i) [b: targets(i), c: targets(i), f: sources(i), g: sources(i)] => MPI_Neighbor_alltoallv;
    (a b c d e f g h i) [b: targets(i), f: sources(i)] => MPI_Neighbor_alltoallw;
    (a b c d e f g h i j k l) [b: count, g: count] => MPI_Sendrecv;
}
