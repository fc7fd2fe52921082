! The air: warmed by the sea, and driven towards a jet stream too narrow to be stable. The jet breaks into
! storms, which make the model chaotic: an error in the last bit of one message grows into other weather.
program atmosphere
   use coupler
   use fluid
   use grid
   use history
   implicit none

   real(dp), parameter :: jet_speed = 90, jet_width = 0.05_dp
   real(dp), parameter :: metres_per_degree = 8 ! warm air stands taller
   type(layer) :: air
   real(dp), allocatable :: sea(:, :, :)
   real(dp) :: longitude(nx)
   integer :: day, quarter, step, i, j

   call couple(the_atmosphere)
   air = layer(gravity=9.81_dp, depth=1500, smoothing_seconds=7200, pull=1/([15, 15, 15, 4]*day_seconds))
   call air%start()
   allocate (sea(nx, 4, first:last))
   longitude = [(2*pi*i/nx, i=1, nx)]
   air%state(:, warmth, :) = 15

   do day = 1, days
      do quarter = 1, trades_per_day
         call trade(air%state(1:nx, :, first:last), sea)
         do j = first, last
            air%goal(:, east, j) = jet_speed/cosh(off_axis(j))**2
            air%goal(:, height, j) = metres_per_degree*(sea(:, warmth, j) - 15) - 220*tanh(off_axis(j))
            air%goal(:, warmth, j) = sea(:, warmth, j)
         end do
         do step = 1, steps_per_trade
            call air%advance()
         end do
      end do
      if (mod(day, 5) == 0) call record("atmosphere.history", day, air%field(height))
   end do
   call uncouple()

contains

   ! How far row j lies north of the jet's meandering axis, in jet widths.
   function off_axis(j)
      integer, intent(in) :: j
      real(dp) :: off_axis(nx)

      off_axis = (latitude(j) - 0.03_dp*sin(longitude) - 0.02_dp*cos(4*longitude))/jet_width
   end function

end program
