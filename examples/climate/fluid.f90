! A rotating layer of shallow fluid that carries heat. The sea and the air are one each.
module fluid
   use grid
   implicit none
   private
   public :: layer, east, north, height, warmth, step_seconds

   ! The fields: velocity (m/s), height above rest (m) and temperature (Celsius).
   integer, parameter :: east = 1, north = 2, height = 3, warmth = 4
   real(dp), parameter :: mirror(4) = [1, -1, 1, 1]
   real(dp), parameter :: step_seconds = 400

   type :: layer
      real(dp) :: gravity, depth
      real(dp) :: smoothing_seconds ! how soon ripples at the scale of the grid fade
      real(dp), allocatable :: state(:, :, :) ! (column, field, row), with halos
      ! The world outside drives each field towards a goal, at a rate per second.
      real(dp), allocatable :: goal(:, :, :)
      real(dp) :: pull(4)
   contains
      procedure :: start, advance, field
   end type

contains

   subroutine start(self)
      class(layer), intent(inout) :: self

      allocate (self%state(1 - halo:nx + halo, 4, first - halo:last + halo), source=0.0_dp)
      allocate (self%goal(nx, 4, first:last), source=0.0_dp)
   end subroutine

   function field(self, which)
      class(layer), intent(in) :: self
      integer, intent(in) :: which
      real(dp) :: field(nx, first:last)

      field = self%state(1:nx, which, first:last)
   end function

   ! One step of the three-stage Runge-Kutta scheme.
   subroutine advance(self)
      class(layer), intent(inout) :: self
      real(dp) :: before(nx, 4, first:last), change(nx, 4, first:last)
      integer :: stage, j

      before = self%state(1:nx, :, first:last)
      do stage = 3, 1, -1
         call exchange_halos(self%state, mirror)
         do j = first, last
            call tendency(self, self%state(:, :, j - halo:j + halo), j, change(:, :, j))
         end do
         self%state(1:nx, :, first:last) = before + step_seconds/stage*change
      end do
   end subroutine

   ! How fast row j changes. The rows around it are q(:, :, -2:2).
   pure subroutine tendency(self, q, j, change)
      class(layer), intent(in) :: self
      real(dp), intent(in) :: q(1 - halo:nx + halo, 4, -halo:halo)
      integer, intent(in) :: j
      real(dp), intent(out) :: change(nx, 4)
      real(dp) :: dx(nx, 4), dy(nx, 4), ripple(nx, 4), coriolis
      integer :: k

      dx = (q(2:nx + 1, :, 0) - q(0:nx - 1, :, 0))*(0.5_dp/spacing)
      dy = (q(1:nx, :, 1) - q(1:nx, :, -1))*(0.5_dp/spacing)
      ripple = q(-1:nx - 2, :, 0) + q(3:nx + 2, :, 0) + q(1:nx, :, -2) + q(1:nx, :, 2) + 12*q(1:nx, :, 0) &
               - 4*(q(0:nx - 1, :, 0) + q(2:nx + 1, :, 0) + q(1:nx, :, -1) + q(1:nx, :, 1))
      coriolis = 1.0e-4_dp + 3.0e-5_dp*latitude(j)

      associate (u => q(1:nx, east, 0), v => q(1:nx, north, 0), h => q(1:nx, height, 0))
         do k = 1, 4
            change(:, k) = self%pull(k)*(self%goal(:, k, j) - q(1:nx, k, 0)) - u*dx(:, k) - v*dy(:, k) &
                           - ripple(:, k)*(1/(32*self%smoothing_seconds))
         end do
         change(:, east) = change(:, east) + coriolis*v - self%gravity*dx(:, height)
         change(:, north) = change(:, north) - coriolis*u - self%gravity*dy(:, height)
         change(:, height) = change(:, height) - (self%depth + h)*(dx(:, east) + dy(:, north))
      end associate
   end subroutine

end module
