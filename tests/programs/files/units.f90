! Fortran's ways with files: STATUS='NEW' and 'SCRATCH', deleting on close, direct access, appending,
! an input that is opened for writing too, and asking whether a file is open.
program units
  use mpi
  implicit none
  integer :: rank, error, step, steps, scratch, direct, log, unit, input, value, old, total, wait
  logical :: is_open
  character(32) :: word, suffix

  call mpi_init(error)
  call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
  call get_command_argument(1, word)
  read (word, *) steps
  write (suffix, '(".", i0)') rank
  open (newunit=input, file='input', status='old')
  open (newunit=scratch, status='scratch', form='unformatted')
  open (newunit=direct, file='direct'//suffix, status='new', access='direct', recl=4)
  write (scratch) rank
  write (direct, rec=1) rank

  do step = 1, steps
    rewind (input)
    read (input, *) value
    rewind (scratch)
    read (scratch) old
    value = mod(old*value + step, 99991)
    rewind (scratch)
    write (scratch) value
    flush (scratch)

    read (direct, rec=1 + mod(step*7, min(step, 50))) old
    write (direct, rec=1 + mod(step, 50)) mod(old + value, 99991)
    flush (direct)

    write (word, '("field.", i0, a)') step, trim(suffix)
    open (newunit=unit, file=word, status='new')
    write (unit, *) value, old
    close (unit)
    call pace()
    if (step > 3) then
      write (word, '("field.", i0, a)') step - 3, trim(suffix)
      open (newunit=unit, file=word, status='old')
      read (unit, *) old
      close (unit, status='delete')
    end if

    inquire (file='direct'//suffix, opened=is_open)
    open (newunit=log, file='log'//suffix, position='append')
    write (log, *) step, old, is_open
    close (log)
    call mpi_allreduce(value + old, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
    if (rank == 0) print *, 'step', step, total
    flush (6)
    ! Slack for a test on a slow machine: the second half is drawn out until the test asks for the end.
    do wait = 1, merge(40, 0, 2*step > steps)
      call pace()
    end do
  end do
  call mpi_finalize(error)
end program
