! The world: a band around a planet, periodic from west to east, with walls to the south and north.
! The ranks of a component each hold a block of whole rows.
module grid
   use, intrinsic :: iso_fortran_env, only: dp => real64
   use mpi_f08
   implicit none
   private
   public :: dp, nx, ny, halo, spacing, pi, team, is_leader, first, last
   public :: join_team, rows_of, exchange_halos, gathered, latitude

   integer, parameter :: nx = 192, ny = 96, halo = 2
   real(dp), parameter :: spacing = 1.0e5_dp ! metres
   real(dp), parameter :: pi = acos(-1.0_dp)

   type(MPI_Comm), protected :: team ! the ranks of this component
   logical, protected :: is_leader
   integer, protected :: first, last ! this rank's rows
   integer :: members, south, north

contains

   subroutine join_team(component)
      integer, intent(in) :: component
      integer :: member

      call MPI_Comm_split(MPI_COMM_WORLD, component, 0, team)
      call MPI_Comm_rank(team, member)
      call MPI_Comm_size(team, members)
      if (members > ny/halo) error stop "a component can use 48 ranks at most"
      is_leader = member == 0
      call rows_of(member, members, first, last)
      south = merge(member - 1, MPI_PROC_NULL, first > 1)
      north = merge(member + 1, MPI_PROC_NULL, last < ny)
   end subroutine

   pure subroutine rows_of(member, team_size, from, to)
      integer, intent(in) :: member, team_size
      integer, intent(out) :: from, to

      from = member*ny/team_size + 1
      to = (member + 1)*ny/team_size
   end subroutine

   ! From -1 at the southern wall to 1 at the northern.
   elemental real(dp) function latitude(j)
      integer, intent(in) :: j

      latitude = (2*j - 1 - ny)/real(ny, dp)
   end function

   ! Fills the rim of every field. A wall mirrors field k, multiplied by mirror(k).
   subroutine exchange_halos(fields, mirror)
      real(dp), intent(in) :: mirror(:)
      real(dp), intent(inout) :: fields(1 - halo:nx + halo, size(mirror), first - halo:last + halo)
      integer :: values, k

      fields(:0, :, first:last) = fields(nx - halo + 1:nx, :, first:last)
      fields(nx + 1:, :, first:last) = fields(1:halo, :, first:last)

      values = size(fields(:, :, first))*halo
      call MPI_Sendrecv(fields(:, :, last - halo + 1:last), values, MPI_DOUBLE_PRECISION, north, 0, &
                        fields(:, :, :first - 1), values, MPI_DOUBLE_PRECISION, south, 0, &
                        team, MPI_STATUS_IGNORE)
      call MPI_Sendrecv(fields(:, :, first:first + halo - 1), values, MPI_DOUBLE_PRECISION, south, 0, &
                        fields(:, :, last + 1:), values, MPI_DOUBLE_PRECISION, north, 0, &
                        team, MPI_STATUS_IGNORE)

      do k = 1, size(mirror)
         if (first == 1) fields(:, k, :first - 1) = mirror(k)*fields(:, k, first + halo - 1:first:-1)
         if (last == ny) fields(:, k, last + 1:) = mirror(k)*fields(:, k, last:last - halo + 1:-1)
      end do
   end subroutine

   ! The whole of a field, on the leader. Sums taken there do not depend on the number of ranks.
   function gathered(block) result(whole)
      real(dp), intent(in) :: block(nx, first:last)
      real(dp), allocatable :: whole(:, :)
      integer :: from(members), to(members), m

      do m = 1, members
         call rows_of(m - 1, members, from(m), to(m))
      end do
      allocate (whole(nx, ny), source=0.0_dp)
      call MPI_Gatherv(block, size(block), MPI_DOUBLE_PRECISION, &
                       whole, nx*(to - from + 1), nx*(from - 1), MPI_DOUBLE_PRECISION, 0, team)
   end function

end module
