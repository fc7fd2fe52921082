//! A rank's processes, threads, memory and system calls come through a restore unchanged.

mod after_commit;
mod beside;
mod children;
mod kept_logs;
mod limits;
mod mapped_memory;
mod memory;
mod own_output;
mod process_habits;
mod process_state;
mod random_state;
mod redone_output;
mod shared_offsets;
mod streams;
mod system_calls;
mod trees;
mod wrapper_habits;
mod writers;
