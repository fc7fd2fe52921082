! The warm upper layer of the sea: dragged by the wind, heated by the sun, cooled by the air.
program ocean
   use, intrinsic :: iso_fortran_env, only: output_unit
   use coupler
   use fluid
   use grid
   use history
   implicit none

   real(dp), parameter :: drift = 0.02_dp ! the current that a steady wind would raise, as a share of it
   type(layer) :: sea
   real(dp), allocatable :: air(:, :, :)
   integer :: day, quarter, step, j

   call couple(the_ocean)
   sea = layer(gravity=0.05_dp, depth=800, smoothing_seconds=day_seconds, pull=1/([2, 2, 90, 30]*day_seconds))
   call sea%start()
   allocate (air(nx, 4, first:last))
   do j = first, last
      sea%state(:, warmth, j) = sunshine(j, 0)
   end do

   do day = 1, days
      do quarter = 1, trades_per_day
         call trade(sea%state(1:nx, :, first:last), air)
         do j = first, last
            sea%goal(:, east:north, j) = drift*air(:, east:north, j)
            sea%goal(:, warmth, j) = (sunshine(j, day) + air(:, warmth, j))/2
         end do
         do step = 1, steps_per_trade
            call sea%advance()
         end do
      end do
      if (mod(day, 5) == 0) call record("ocean.history", day, sea%field(warmth))
      if (mod(day, 10) == 0 .or. day == days) call report()
   end do
   call uncouple()

contains

   ! The temperature that the sun alone would give row j.
   real(dp) function sunshine(j, day)
      integer, intent(in) :: j, day

      sunshine = 15 - 12*sin(pi/2*latitude(j)) + 3*sin(2*pi*day/360)
   end function

   subroutine report()
      real(dp) :: temperature, wind

      temperature = sum(gathered(sea%field(warmth)))/(nx*ny)
      wind = maxval(gathered(sqrt(air(:, east, :)**2 + air(:, north, :)**2)))
      if (.not. is_leader) return
      print "('day', i4, ' of ', i0, ':  sea', f19.15, ' C,  strongest wind', f19.15, ' m/s')", &
         day, days, temperature, wind
      flush (output_unit)
   end subroutine

end program
