! Gives both hints from Fortran.
include 'cutline.f90'

program hints
  use, intrinsic :: iso_c_binding
  use cutline
  implicit none
  interface
    subroutine await_cue(name) bind(c)
      character, intent(in) :: name(*)
    end subroutine
  end interface
  real(c_double), allocatable, target :: work(:)
  integer(c_size_t) :: bytes

  allocate (work(8 * 2**20))
  bytes = size(work, kind=c_size_t) * c_sizeof(work(1))
  call random_number(work)
  call cutline_leave_out(c_loc(work), bytes)
  call cutline_snapshot()
  call await_cue('end'//c_null_char)
  call cutline_keep(c_loc(work), bytes)
  work = 1
  print *, sum(work)
end program
