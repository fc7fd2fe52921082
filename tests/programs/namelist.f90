! Reads a namelist once, as Fortran does by default (for reading and writing), and closes it.
! Every rank also reads a pointer file, which rank 0 then replaces at each step, and a counter, which it rewrites.
program namelist_reader
  use mpi
  implicit none
  integer :: rank, error, step, unit, dt, total, pointer, counter
  namelist /run/ dt

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  open (newunit=unit, file='input.nml')
  read (unit, run)
  close (unit)
  pointer = number_in('pointer')
  counter = number_in('counter')
  total = number_in('forcing') + pointer + counter
  do step = 1, 2000
    call mpi_barrier(mpi_comm_world, error)
    total = total + dt
    if (rank == 0 .and. mod(step, 10) == 1) then
      call store('pointer.new', step)
      call rename('pointer.new', 'pointer')
      call store('counter', step)
    end if
    call pace()
  end do
  if (rank == 0) print '(a, i0)', 'total ', total
  call mpi_finalize(error)

contains

  integer function number_in(name)
    character(*), intent(in) :: name
    open (newunit=unit, file=name, action='read')
    read (unit, *) number_in
    close (unit)
  end function

  subroutine store(name, number)
    character(*), intent(in) :: name
    integer, intent(in) :: number
    open (newunit=unit, file=name)
    write (unit, *) number
    close (unit)
  end subroutine
end program
