//! A job keeps the build that started it. A *runtime* is one build: its command, library and restorer, and etcd if that
//! came with it.
//!
//! The library is part of every image, so no other build could speak to a restored rank or read its journal. Instead,
//! each job stores its runtime, and any other build hands over to that. Every stored format may therefore change
//! freely, except those by which builds find each other. These are frozen, and `golden/` has a sample of each file:
//!
//! - `label`: follows every stored record, and names the job's runtime.
//! - `manifest`: `runtime.json`, which lists a runtime's files. Its digest is the runtime's name.
//! - `storage`: where a runtime lies in `--dir` and in the archive, and how it is sent to another machine.
//! - The request for a peer's runtime, in `cutline_net::runtime`.
//!
//! `own` is this process's runtime, `elf` drops its debug information, and `released` is the one release that stored none.

mod elf;
mod label;
mod manifest;
mod own;
pub mod released;
pub mod storage;

pub use label::Label;
pub use manifest::Manifest;
pub use own::{Runtime, load_own, own};

const COMMAND: &str = "cutline";
const LIBRARY: &str = "libcutline.so";
const RESTORER: &str = "cutline-restorer";
const ETCD: &str = "etcd";
