//! The library that is preloaded into every rank. It ties channels, files, image and MPI together.
//!
//! Before `main` it greets the agent and starts the *keeper*, the one thread of ours in the process. The
//! programs that a rank starts get the library too, but only its file journal.

mod agent;
mod cut;
mod ending;
mod fork;
mod group;
mod keeper;
mod record;
mod stores;
mod streams;

use cutline_channel::Endpoint;
use cutline_files as files;
use cutline_guest::{Heap, Shield};
use cutline_image as image;
use cutline_intercept as intercept;
use cutline_mpi as mpi;
use cutline_protocol::rank::Welcome;
use std::error::Error;
use std::sync::OnceLock;

#[global_allocator]
static HEAP: Heap = Heap::new();

intercept::export_interposers!();

static ENDPOINT: OnceLock<Endpoint> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = start;

extern "C" fn start() {
    let _shield = Shield::raise();
    let outcome = match agent::relation() {
        agent::Relation::Rank => start_rank(),
        agent::Relation::Descendant if files::has_job_ended() => Ok(()),
        agent::Relation::Descendant => {
            mpi::install_in_child(ending::refuse);
            start_descendant()
        }
        agent::Relation::Stranger => Ok(()),
    };
    if let Err(error) = outcome {
        ending::refuse(&error.to_string());
    }
}

const FILE_HOOKS: files::Hooks = files::Hooks {
    cut_wanted: keeper::want_cut,
    storing_begun: stores::watch,
    refuse: |reason| ending::refuse(reason),
    doubt: |reason| ending::doubt(reason),
    fail: |reason| ending::fail(reason),
};

const CALL_HOOKS: intercept::Hooks = intercept::Hooks {
    file_call: files::file_call,
    check_program: files::vet_program,
    has_job_ended: files::has_job_ended,
    around_fork: fork::around,
    exit: ending::exit,
    is_rank: || matches!(agent::relation(), agent::Relation::Rank),
    refuse: ending::refuse,
};

fn start_descendant() -> Result<(), Box<dyn Error>> {
    image::install_in_descendant();
    files::install(None, FILE_HOOKS)?;
    fork::install();
    Ok(intercept::install(CALL_HOOKS)?)
}

fn start_rank() -> Result<(), Box<dyn Error>> {
    let (Welcome { job, rank, size, program_index, epoch }, parcel) = agent::greet()?;
    // `mpirun` gives a rank a terminal, and programs count on the line buffering that follows from that.
    streams::buffer_by_line();
    image::install()?;
    files::install(Some(parcel.streams.pipes()), FILE_HOOKS)?;
    fork::install();
    intercept::install(CALL_HOOKS)?;
    let endpoint = Endpoint::new(rank, size, epoch, parcel.switchboard)?;
    let endpoint = ENDPOINT.get_or_init(|| endpoint);
    let host = mpi::Host { abort: ending::abort, refuse: ending::refuse };
    mpi::install(endpoint, mpi::World { job, rank, size, program_index }, host);
    group::install(rank, size);
    agent::await_run();
    Ok(keeper::start(epoch, parcel.streams)?)
}

fn endpoint() -> &'static Endpoint {
    ENDPOINT.get().expect("only a rank uses its channels")
}
