//! Makes a call with large counts on an MPI that has only the older form.
//!
//! mpi4py takes a form with large counts whenever it finds one, and so finds ours even if the MPI has none. Then we do
//! as it would have done, and make the older call, or fail if a count does not fit an `int`.

use super::Word;
use crate::{errata, symbols};
use std::ffi::c_int;

/// Owns the lists of a call until it returns. A list that the call ignores on this rank is null.
#[derive(Default)]
pub(crate) struct Narrowed {
    lists: Vec<Vec<c_int>>,
    has_overflowed: bool,
}

/// # Safety
/// A communicator is one of the MPI's, and a list that is not null has as many entries as that gives it.
#[allow(clippy::missing_safety_doc, reason = "it is said once")]
impl Narrowed {
    pub(crate) fn count(&mut self, count: Word) -> Word {
        self.narrow(count as i64) as Word
    }

    /// The call's result, if a count has not fitted. The program's handler of errors may end it first.
    pub(crate) fn error(&self) -> Option<c_int> {
        self.has_overflowed.then(|| {
            let (self_communicator, bad_argument) = match errata::is_open_mpi() {
                true => (symbols::variable(c"ompi_mpi_comm_self") as Word, 13),
                false => (0x4400_0001, 12),
            };
            // SAFETY: these are `MPI_COMM_SELF` and `MPI_ERR_ARG`. The standard's own interface has every form.
            unsafe { call!(PMPI_Comm_call_errhandler(self_communicator, bad_argument)) };
            bad_argument
        })
    }

    /// One for each rank of this group.
    pub(crate) unsafe fn members(&mut self, list: Word, communicator: Word) -> Word {
        let mut ranks: c_int = 0;
        // SAFETY: passed on.
        unsafe {
            call!(PMPI_Comm_size(communicator, &raw mut ranks));
            self.list(list, ranks)
        }
    }

    /// One for each rank that can be sent to.
    pub(crate) unsafe fn peers(&mut self, list: Word, communicator: Word) -> Word {
        let (mut has_two_groups, mut ranks): (c_int, c_int) = (0, 0);
        // SAFETY: passed on.
        unsafe {
            call!(PMPI_Comm_test_inter(communicator, &raw mut has_two_groups));
            if has_two_groups == 0 {
                return self.members(list, communicator);
            }
            call!(PMPI_Comm_remote_size(communicator, &raw mut ranks));
            self.list(list, ranks)
        }
    }

    /// One for each neighbour that sends to this rank.
    pub(crate) unsafe fn sources(&mut self, list: Word, communicator: Word) -> Word {
        // SAFETY: passed on.
        unsafe { self.list(list, neighbours(communicator)[0]) }
    }

    /// One for each neighbour that this rank sends to.
    pub(crate) unsafe fn targets(&mut self, list: Word, communicator: Word) -> Word {
        // SAFETY: passed on.
        unsafe { self.list(list, neighbours(communicator)[1]) }
    }

    unsafe fn list(&mut self, list: Word, len: c_int) -> Word {
        if list == 0 {
            return 0;
        }
        // SAFETY: passed on. Counts and displacements are equally wide.
        let wide = unsafe { std::slice::from_raw_parts(list as *const i64, len as usize) };
        let narrow = wide.iter().map(|it| self.narrow(*it)).collect();
        self.lists.push_mut(narrow).as_ptr() as Word
    }

    fn narrow(&mut self, count: i64) -> c_int {
        self.has_overflowed |= c_int::try_from(count).is_err();
        count as c_int
    }
}

/// How many sources and how many targets this rank has.
///
/// # Safety
/// `communicator` is one of the MPI's.
unsafe fn neighbours(communicator: Word) -> [c_int; 2] {
    const DISTRIBUTED: c_int = 3;
    let (grid, graph) = if errata::is_open_mpi() { (1, 2) } else { (2, 1) };
    let [mut kind, mut sources, mut targets, mut other]: [c_int; 4] = [0; 4];
    // SAFETY: these are the calls' types.
    unsafe {
        call!(PMPI_Topo_test(communicator, &raw mut kind));
        if kind == grid {
            call!(PMPI_Cartdim_get(communicator, &raw mut other));
            return [2 * other; 2];
        } else if kind == graph {
            call!(PMPI_Comm_rank(communicator, &raw mut other));
            call!(PMPI_Graph_neighbors_count(communicator, other, &raw mut sources));
            return [sources; 2];
        } else if kind == DISTRIBUTED {
            call!(PMPI_Dist_graph_neighbors_count(
                communicator,
                &raw mut sources,
                &raw mut targets,
                &raw mut other
            ));
        }
    }
    [sources, targets]
}
