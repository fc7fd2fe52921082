! What a site's Fortran bindings share with its C library, and so might break when that is swapped: callbacks, attributes,
! special addresses, statuses, LOGICAL values and strings. Usage: traps STEPS
module callbacks
  use mpi
  implicit none
  integer :: deleted = 0, handled = 0
contains
  subroutine larger(from, into, count, kind)
    integer :: count, kind, from(count), into(count)
    if (kind /= MPI_INTEGER) error stop 'the operation got another datatype'
    into = max(from, into)
  end subroutine
  subroutine copy(communicator, key, extra, old, new, keeps, error)
    integer :: communicator, key, error
    integer(MPI_ADDRESS_KIND) :: extra, old, new
    logical :: keeps
    new = old + extra; keeps = .true.; error = MPI_SUCCESS
  end subroutine
  subroutine delete(communicator, key, old, extra, error)
    integer :: communicator, key, error
    integer(MPI_ADDRESS_KIND) :: old, extra
    deleted = int(old); error = MPI_SUCCESS
  end subroutine
  subroutine handle(communicator, code)
    integer :: communicator, code
    if (code /= MPI_SUCCESS) handled = handled + 1
  end subroutine
end module

program traps
  use callbacks
  use iso_c_binding
  implicit none
  interface
    subroutine usleep(us) bind(c)
      import; integer(c_int), value :: us
    end subroutine
  end interface
  integer :: me, ranks, e, step, steps, pause_ms, operation, key, twin, handler, absolute, file, count, largest(1)
  integer :: status(MPI_STATUS_SIZE)
  integer, volatile :: passed
  integer(MPI_ADDRESS_KIND) :: found_value, place(1)
  logical :: found, every(1), some(1)
  double precision :: pair(2)
  complex(8) :: total(1)
  character(MPI_MAX_OBJECT_NAME) :: word
  call get_command_argument(1, word); read (word, *) steps
  call get_environment_variable('RING_PAUSE_MS', word, status=e); pause_ms = 0
  if (e == 0) read (word, *) pause_ms
  call MPI_Init(e); call MPI_Comm_rank(MPI_COMM_WORLD, me, e); call MPI_Comm_size(MPI_COMM_WORLD, ranks, e)
  call MPI_Op_create(larger, .true., operation, e)
  call MPI_Comm_create_keyval(copy, delete, key, 5_MPI_ADDRESS_KIND, e)
  call MPI_Comm_create_errhandler(handle, handler, e)
  call MPI_Get_address(passed, place(1), e)
  call MPI_Type_create_hindexed(1, [1], place, MPI_INTEGER, absolute, e); call MPI_Type_commit(absolute, e)
  call MPI_File_open(MPI_COMM_WORLD, 'out.bin', MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file, e)
  do step = 1, steps
    call MPI_Comm_set_attr(MPI_COMM_WORLD, key, int(step, MPI_ADDRESS_KIND), e)
    call MPI_Comm_dup(MPI_COMM_WORLD, twin, e)
    call MPI_Comm_get_attr(twin, key, found_value, found, e)
    call MPI_Comm_set_name(twin, 'twin', e); call MPI_Comm_get_name(twin, word, count, e)
    call MPI_Comm_set_errhandler(twin, handler, e); call MPI_Comm_call_errhandler(twin, MPI_ERR_OTHER, e)
    largest = me*step; every = me /= mod(step, 8); some = .not. every
    pair = [dble(mod(me + step, ranks)), dble(me)]; total = cmplx(me, step, 8)
    call MPI_Allreduce(MPI_IN_PLACE, largest, 1, MPI_INTEGER, operation, twin, e)
    call MPI_Allreduce(MPI_IN_PLACE, every, 1, MPI_LOGICAL, MPI_LAND, twin, e)
    call MPI_Allreduce(MPI_IN_PLACE, some, 1, MPI_LOGICAL, MPI_LOR, twin, e)
    call MPI_Allreduce(MPI_IN_PLACE, pair, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, twin, e)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_DOUBLE_COMPLEX, MPI_SUM, twin, e)
    passed = me + step
    call MPI_Sendrecv_replace(MPI_BOTTOM, 1, absolute, mod(me + 1, ranks), step, MPI_ANY_SOURCE, MPI_ANY_TAG, twin, status, e)
    call MPI_Get_count(status, absolute, count, e)
    call MPI_Comm_free(twin, e)
    call MPI_File_write_at_all(file, int(4*(step*ranks + me), MPI_OFFSET_KIND), largest + passed, 1, &
                               MPI_INTEGER, MPI_STATUS_IGNORE, e)
    if (me == 0) then
      print '(a,*(1x,g0))', 'step', step, found, found_value, deleted, handled, trim(word), largest, every, some, pair, total, &
        passed, status(MPI_SOURCE), status(MPI_TAG), count
      flush (6)
    end if
    call usleep(pause_ms*1000)
  end do
  call MPI_File_close(file, e)
  call MPI_Finalize(e)
end program
