# Plain MPI programs, built with the MPI's own compiler wrappers. OUT is where they go.
OUT ?= ../build/examples
CFLAGS ?= -O3 -Wall -Wextra
FFLAGS ?= -O3 -Wall -fstack-arrays -std=f2018

# In the order in which they use each other.
MODULES := $(addprefix climate/,grid.f90 fluid.f90 coupler.f90 history.f90)

all: $(OUT)/ocean $(OUT)/atmosphere $(OUT)/traffic

$(OUT)/%: $(MODULES) climate/%.f90
	@mkdir -p $@.modules
	mpifort $(FFLAGS) -J $@.modules -o $@ $^
	@rm -r $@.modules

$(OUT)/traffic: $(wildcard traffic/*)
	@mkdir -p $(OUT)
	mpicc $(CFLAGS) -fopenmp -o $@ $(filter %.c,$^)

.PHONY: all
