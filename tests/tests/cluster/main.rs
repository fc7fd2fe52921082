//! Jobs on several machines, whose machines, disks and networks fail.

mod absence;
mod copied_directories;
mod hangs;
mod identity;
mod machines;
mod network;
mod phases;
