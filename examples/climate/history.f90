! A history file: one record after another, each a 32-bit day number and a whole field of 64-bit reals.
module history
   use grid
   implicit none
   private
   public :: record

contains

   subroutine record(file, day, block)
      character(*), intent(in) :: file
      integer, intent(in) :: day
      real(dp), intent(in) :: block(:, :)
      real(dp), allocatable :: whole(:, :)
      integer, save :: unit
      logical, save :: is_open = .false.

      allocate (whole, source=gathered(block))
      if (.not. is_leader) return
      if (.not. is_open) open (newunit=unit, file=file, access="stream", status="replace", action="write")
      is_open = .true.
      write (unit) day, whole
      flush (unit)
   end subroutine

end module
