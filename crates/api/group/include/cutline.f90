! The hints of cutline.h, for Fortran. Compile this file with the program. Without cutline they do nothing.
module cutline
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: cutline_snapshot, cutline_leave_out, cutline_keep

  interface
    type(c_funptr) function dlsym(library, name) bind(c)
      import
      type(c_ptr), value :: library
      character(kind=c_char), intent(in) :: name(*)
    end function
  end interface

  abstract interface
    subroutine plain_hint() bind(c)
    end subroutine

    subroutine memory_hint(start, bytes) bind(c)
      import
      type(c_ptr), value :: start
      integer(c_size_t), value :: bytes
    end subroutine
  end interface

contains

  subroutine cutline_snapshot()
    procedure(plain_hint), pointer :: hint
    type(c_funptr) :: address
    address = find('snapshot')
    if (.not. c_associated(address)) return
    call c_f_procpointer(address, hint)
    call hint()
  end subroutine

  ! These two take an address, as in c_loc(work), since an array might be passed as a copy.
  subroutine cutline_leave_out(scratch, bytes)
    type(c_ptr), intent(in) :: scratch
    integer(c_size_t), intent(in) :: bytes
    call give(find('leave_out'), scratch, bytes)
  end subroutine

  subroutine cutline_keep(scratch, bytes)
    type(c_ptr), intent(in) :: scratch
    integer(c_size_t), intent(in) :: bytes
    call give(find('keep'), scratch, bytes)
  end subroutine

  subroutine give(address, scratch, bytes)
    type(c_funptr), intent(in) :: address
    type(c_ptr), intent(in) :: scratch
    integer(c_size_t), intent(in) :: bytes
    procedure(memory_hint), pointer :: hint
    if (.not. c_associated(address)) return
    call c_f_procpointer(address, hint)
    call hint(scratch, bytes)
  end subroutine

  type(c_funptr) function find(name)
    character(*), intent(in) :: name
    find = dlsym(c_null_ptr, 'cutline_v1_'//name//c_null_char)
  end function
end module
