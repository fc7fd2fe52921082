! Heat spreads round a ring, through the Fortran 2008 bindings. The halo is polled for, as some models do.
program diffusion
  use mpi_f08
  implicit none
  integer, parameter :: cells = 500, steps = 3000
  real(8), asynchronous :: heat(0:cells + 1)
  real(8) :: total
  type(MPI_Request) :: requests(4)
  integer :: rank, ranks, left, right, step, i
  logical :: arrived

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  heat = [(sin(real(i*(rank + 1), 8))*10d0**rank, i = 0, cells + 1)]

  do step = 1, steps
    call MPI_Irecv(heat(0), 1, MPI_REAL8, left, 1, MPI_COMM_WORLD, requests(1))
    call MPI_Irecv(heat(cells + 1), 1, MPI_REAL8, right, 2, MPI_COMM_WORLD, requests(2))
    call MPI_Isend(heat(cells), 1, MPI_REAL8, right, 1, MPI_COMM_WORLD, requests(3))
    if (modulo(step, ranks) == rank) call pace()
    call MPI_Isend(heat(1), 1, MPI_REAL8, left, 2, MPI_COMM_WORLD, requests(4))
    arrived = .false.
    do while (.not. arrived)
      call MPI_Testall(4, requests, arrived, MPI_STATUSES_IGNORE)
    end do
    heat(1:cells) = heat(1:cells) + (heat(0:cells - 1) - 2*heat(1:cells) + heat(2:cells + 1))/5
    call MPI_Allreduce(sum(heat(1:cells)**2), total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    if (rank == 0 .and. modulo(step, 100) == 0) print '(i5, es26.17)', step, total
  end do
  call MPI_Finalize()
end program
