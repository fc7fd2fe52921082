//! Open MPI's `osc/rdma` takes a buffer of 32 KiB for each window's short transfers, and never gives it back.
//!
//! The headers of its structures are not installed, and their layout differs between releases. So the buffer and its
//! list are recognised by what they hold: each of Open MPI's objects begins with its class, which has a name. Where
//! anything is not as expected, nothing is done.

use super::tables::Item;
use super::{is_open_mpi, matched, window_numbers};
use crate::calls::{Word, intercept};
use crate::symbols;
use cutline_guest::CriticalSection;
use cutline_guest::detour::syscall;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const BUFFER_CLASS: &[u8] = b"ompi_osc_rdma_frag_t\0";
/// Where a class has the size of its objects.
const SIZE_INDEX: usize = 7;
/// More than the component or a window's module has.
pub(super) const STRUCTURE_WORDS: usize = 512;

intercept!(
    MPI_Win_free(window) | real | {
        let buffer = is_open_mpi().then(|| Buffer::of(window)).flatten();
        let result = crate::waiting::blocking(&"MPI_Win_free", || window_numbers::free_window(window, real));
        if let Some(buffer) = buffer.filter(|_| result == 0) {
            buffer.give_back();
        }
        result
    }
);

struct Buffer {
    item: *mut Item,
    /// Where it points back to its window's module.
    owner: *mut Word,
    list: Word,
}

/// The component's list of free buffers.
struct Pool {
    list: Word,
    class: Word,
}

impl Buffer {
    fn of(handle: Word) -> Option<Self> {
        static POOL: OnceLock<Option<Pool>> = OnceLock::new();
        let pool = POOL.get_or_init(Pool::find).as_ref()?;
        Self::of_module(module_of(*words(handle, 1).first()?)?, pool)
    }

    /// The module's size is not known, so the search runs on into its neighbours. There it may meet a free buffer, which
    /// has the module's address from an earlier use of its memory. But only a buffer that is on no list has no successor.
    fn of_module(module: Word, &Pool { list, class }: &Pool) -> Option<Self> {
        let is_buffer = |address: &Word| *address != 0 && words(*address, 1) == [class];
        words(module, STRUCTURE_WORDS).into_iter().filter(is_buffer).find_map(|address| {
            // A buffer ends with its module and one handle.
            let (fields, item) = (object(address)?, address as *mut Item);
            let index = fields.len().checked_sub(2).filter(|index| fields[*index] == module)?;
            // SAFETY: a buffer begins with an item. A release that gives it back itself overwrites this mark.
            let next = unsafe { AtomicUsize::from_ptr(&raw mut (*item).opal_list_next) };
            next.compare_exchange(0, address, SeqCst, SeqCst).ok()?;
            Some(Self { item, owner: item.cast::<Word>().wrapping_add(index), list })
        })
    }

    fn give_back(self) {
        // SAFETY: its window is gone, and so is every transfer of that.
        unsafe {
            if (*self.item).opal_list_next == self.item as Word {
                // The next module may get the same address, and must not pass for the owner.
                self.owner.write(0);
                matched::push(self.list, self.item);
            }
        }
    }
}

impl Pool {
    fn find() -> Option<Self> {
        let component = symbols::find(c"mca_osc_rdma_component")? as Word;
        let (fields, list_class) =
            (words(component, STRUCTURE_WORDS), symbols::find(c"opal_free_list_t_class")?);
        let class_index = fields.iter().position(|class| has_name(*class, BUFFER_CLASS))?;
        let start = fields[..class_index].iter().rposition(|word| *word == list_class as Word)?;
        let list = component + start * size_of::<Word>();
        (class_index - start < object(list)?.len()).then_some(Self { list, class: fields[class_index] })
    }
}

/// A window ends with its module and one integer.
pub(super) fn module_of(window: Word) -> Option<Word> {
    object(window)?.iter().nth_back(1).copied()
}

/// Whether `class` is one, and its name begins so.
pub(super) fn has_name(class: Word, start: &[u8]) -> bool {
    let mut name = vec![0; start.len()];
    words(class, 1).first().is_some_and(|at| read(*at, &mut name) == name.len()) && name == start
}

/// All the words of one of Open MPI's objects.
pub(super) fn object(address: Word) -> Option<Vec<Word>> {
    let count = *words(*words(address, 1).first()?, SIZE_INDEX + 1).get(SIZE_INDEX)? / size_of::<Word>();
    (count <= STRUCTURE_WORDS).then(|| words(address, count))
}

/// As many as can be read.
pub(super) fn words(address: Word, count: usize) -> Vec<Word> {
    let mut bytes = vec![0; count * size_of::<Word>()];
    let len = read(address, &mut bytes);
    bytes[..len].as_chunks().0.iter().copied().map(Word::from_ne_bytes).collect()
}

/// Through the kernel, since `address` may be anything.
fn read(address: Word, into: &mut [u8]) -> usize {
    // No restore may come between learning the process's id and using it.
    let _shield = CriticalSection::raise();
    let [here, there] = [into.as_mut_ptr() as Word, address].map(|start| [start, into.len()]);
    // SAFETY: the kernel writes within `into`.
    let count = unsafe {
        let process = syscall(libc::SYS_getpid, []) as usize;
        syscall(libc::SYS_process_vm_readv, [process, here.as_ptr() as Word, 1, there.as_ptr() as Word, 1, 0])
    };
    count.try_into().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_free_buffer_that_happens_to_hold_the_modules_address_is_left_on_its_list() {
        const WORDS: usize = 11;
        const NEXT: usize = 2;
        let class = [WORDS * size_of::<Word>(); SIZE_INDEX + 1];
        let pool = Pool { list: 0, class: class.as_ptr().expose_provenance() };
        let mut module = vec![0; STRUCTURE_WORDS];
        let (module, mut buffers) = (module.as_mut_ptr(), [[0; WORDS]; 3]);
        // One is free, one is another window's, and the last is this window's own.
        for (index, (next, at)) in [(8, WORDS - 2), (0, WORDS - 4), (0, WORDS - 2)].into_iter().enumerate() {
            let buffer = &mut buffers[index];
            (buffer[0], buffer[NEXT], buffer[at]) = (pool.class, next, module.expose_provenance());
            // SAFETY: it is within the module.
            unsafe { module.add(index).write(buffer.as_mut_ptr().expose_provenance()) };
        }
        let found = || Buffer::of_module(module as Word, &pool).map(|it| it.item as Word);
        assert_eq!([found(), found()], [Some(buffers[2].as_ptr() as Word), None]);
    }
}
