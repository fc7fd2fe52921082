! Static and allocatable arrays, the run-time library's own matmul and random numbers, and its timers.
program fortran
   implicit none
   real(8), save :: field(200000) = 0
   real(8), allocatable :: matrix(:, :)
   real(8) :: spent, spent_before = 0
   integer(8) :: ticks, ticks_before = 0
   integer :: step, order, seed_size

   call random_seed(size=seed_size)
   call random_seed(put=[(step, step=1, seed_size)])
   do step = 1, 3000
      order = 35 + mod(step, 30)
      allocate (matrix(order, order))
      call random_number(matrix)
      matrix = matmul(matrix, matrix)
      field(step*61) = field(max(1, step*61 - 61))/2 + sum(exp(-matrix/order))
      deallocate (matrix)

      call cpu_time(spent)
      call system_clock(ticks)
      if (spent < spent_before .or. ticks < ticks_before) error stop 'a clock ran backwards'
      spent_before = spent
      ticks_before = ticks
      if (mod(step, 100) == 0) print '(i5, z17)', step, sum(field)
      call pace()
   end do
end program
