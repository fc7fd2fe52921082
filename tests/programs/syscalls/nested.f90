! Passes a nested procedure as an argument, for which the compiler puts code on the stack, in several threads.
! build with: -fopenmp -O0 -Wl,-z,execstack
program nested
  implicit none
  integer :: task, total
  integer, external :: scaled_sum
  total = 0
  !$omp parallel do num_threads(3) reduction(+:total)
  do task = 1, 6
    total = total + scaled_sum(task)
  end do
  print '(i0)', total
end program

integer function scaled_sum(factor)
  implicit none
  integer :: factor
  integer, external :: sum_of
  scaled_sum = sum_of(scaled)
contains
  integer function scaled(term)
    integer :: term
    scaled = factor * term
  end function
end function

integer function sum_of(f)
  implicit none
  integer, external :: f
  sum_of = f(1) + f(10)
end function
