# shellcheck shell=sh disable=SC2034
# The MPIs that are bundled. The tests run the same ones.
mpich_version=5.0.3
openmpi5_version=5.0.11
openmpi5_conda_build=hee33aa4_0
