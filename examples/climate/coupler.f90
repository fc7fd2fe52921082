! Joins the two programs into one model. They may have different numbers of ranks, so each rank trades
! rows directly with those ranks of the other program whose blocks overlap its own.
module coupler
   use grid
   use fluid, only: step_seconds
   use mpi_f08
   implicit none
   private
   public :: the_ocean, the_atmosphere, day_seconds, days, trades_per_day, steps_per_trade
   public :: couple, trade, uncouple

   integer, parameter :: the_ocean = 1, the_atmosphere = 2
   real(dp), parameter :: day_seconds = 86400
   integer, parameter :: trades_per_day = 4
   integer, parameter :: steps_per_trade = nint(day_seconds/trades_per_day/step_seconds)
   integer, parameter :: default_days = 360

   integer, protected :: days
   integer, allocatable :: partners(:) ! the other program's ranks in the world, from south to north

contains

   subroutine couple(component)
      integer, intent(in) :: component
      integer, allocatable :: components(:)
      integer :: world_size, rank

      call MPI_Init()
      call join_team(component)
      call MPI_Comm_size(MPI_COMM_WORLD, world_size)
      allocate (components(world_size))
      call MPI_Allgather(component, 1, MPI_INTEGER, components, 1, MPI_INTEGER, MPI_COMM_WORLD)
      partners = pack([(rank, rank=0, world_size - 1)], components /= component)
      if (size(partners) == 0) error stop "usage: mpirun -n N ./ocean [DAYS] : -n M ./atmosphere"

      call MPI_Allreduce(days_asked(), days, 1, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
      if (days == 0) days = default_days
   end subroutine

   integer function days_asked()
      character(16) :: argument

      days_asked = 0
      call get_command_argument(1, argument)
      if (argument /= "") read (argument, *) days_asked
   end function

   ! Both arrays are (column, field, row), over this rank's rows.
   subroutine trade(given, taken)
      real(dp), intent(in), contiguous, asynchronous :: given(:, :, first:)
      real(dp), intent(out), contiguous, asynchronous :: taken(:, :, first:)
      type(MPI_Request) :: requests(2*size(partners))
      integer :: p, from, to

      requests = MPI_REQUEST_NULL
      do p = 1, size(partners)
         call rows_of(p - 1, size(partners), from, to)
         from = max(from, first)
         to = min(to, last)
         if (from > to) cycle
         call MPI_Irecv(taken(:, :, from:to), size(taken(:, :, from:to)), MPI_DOUBLE_PRECISION, &
                        partners(p), 0, MPI_COMM_WORLD, requests(2*p - 1))
         call MPI_Isend(given(:, :, from:to), size(given(:, :, from:to)), MPI_DOUBLE_PRECISION, &
                        partners(p), 0, MPI_COMM_WORLD, requests(2*p))
      end do
      call MPI_Waitall(size(requests), requests, MPI_STATUSES_IGNORE)
   end subroutine

   subroutine uncouple()
      call MPI_Finalize()
   end subroutine

end module
