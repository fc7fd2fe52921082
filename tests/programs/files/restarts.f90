! How models keep their history and restart files: a restart that is written under another name and renamed, a
! pointer file that is replaced, records that are taken back with BACKSPACE, a stream that is patched, buffers that
! are never flushed, asynchronous output, and a shell command that archives.
program restarts
  use mpi
  implicit none
  integer, parameter :: cells = 30000
  integer :: rank, error, step, steps, unit, tape, stream, diary, slabs, total, wait, bytes, last
  integer :: field(cells)
  integer, asynchronous :: outgoing(cells)
  character(64) :: word, own, newest
  namelist /progress/ last

  call mpi_init(error)
  call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
  call get_command_argument(1, word)
  read (word, *) steps
  write (own, '(".", i0)') rank
  field = [(mod(step*(rank + 3), 1009), step=1, cells)]
  open (newunit=tape, file='tape'//own, form='unformatted', status='replace')
  open (newunit=stream, file='stream'//own, access='stream', status='replace')
  open (newunit=diary, file='diary'//own, status='unknown')
  open (newunit=slabs, file='slabs'//own, access='direct', recl=4*cells, asynchronous='yes')
  write (stream) 0
  call write_restart(0)

  do step = 1, steps
    open (newunit=unit, file='rpointer'//own, status='old')
    read (unit, '(a)') newest
    read (unit, nml=progress)
    close (unit)
    open (newunit=unit, file=newest, form='unformatted', status='old')
    read (unit) field
    close (unit, status=merge('keep  ', 'delete', mod(last, 25) == 0))
    field = mod(cshift(field, 1)*31 + last, 1009)

    outgoing = field
    write (slabs, rec=1 + mod(step*5, 7), asynchronous='yes') outgoing
    write (tape) step, field(1:2000)
    if (mod(step, 4) == 0) then
      backspace (tape)
      backspace (tape)
      read (tape) last
      endfile (tape)
      backspace (tape)
    end if
    read (stream, pos=1) total
    write (stream, pos=1) total + 1
    write (stream, pos=5 + 400*total) field(1:100)
    write (diary, *) step, last, total
    call pace()
    wait (slabs)
    call write_restart(step)

    if (mod(step, 10) == 0) then
      flush (stream)
      call execute_command_line('mkdir -p archive && cat stream'//trim(own)//' >> archive/streams'//own)
    end if
    inquire (unit=tape, size=bytes)
    call mpi_allreduce(sum(field) + bytes, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
    if (rank == 0) print *, 'step', step, total
    flush (6)
    ! Slack for a test on a slow machine: the second half is drawn out until the test asks for the end.
    do wait = 1, merge(40, 0, 2*step > steps)
      call pace()
    end do
  end do
  call mpi_finalize(error)

contains
  subroutine write_restart(number)
    integer, intent(in) :: number
    write (newest, '("restart.", i0, a)') number, trim(own)
    open (newunit=unit, file='restart.tmp'//own, form='unformatted', status='replace')
    write (unit) field
    close (unit)
    call rename('restart.tmp'//trim(own), trim(newest))
    last = number
    open (newunit=unit, file='rpointer'//own, status='replace')
    write (unit, '(a)') trim(newest)
    write (unit, nml=progress)
    close (unit)
  end subroutine
end program
