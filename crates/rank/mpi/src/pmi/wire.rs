//! PMI-1 as lines of text: `cmd=get kvsname=job key=k`, answered by `cmd=get_result rc=0 value=v`.
//!
//! The thread that writes a request works out the reply, and then reads it back.

use super::{KEY_BYTES_MAX, NAME_BYTES_MAX, VALUE_BYTES_MAX};
use crate::{refuse, this_rank};
use std::collections::VecDeque;
use std::io::Read;
use std::sync::{Mutex, MutexGuard, PoisonError};

struct Wire {
    unfinished_request: String,
    replies: VecDeque<u8>,
}

fn wire() -> MutexGuard<'static, Wire> {
    static WIRE: Mutex<Wire> =
        Mutex::new(Wire { unfinished_request: String::new(), replies: VecDeque::new() });
    WIRE.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn write(bytes: &[u8]) {
    let wire = &mut *wire();
    wire.unfinished_request += &String::from_utf8_lossy(bytes);
    while let Some(end) = wire.unfinished_request.find('\n') {
        let reply = answer(wire.unfinished_request.drain(..=end).as_str().trim_end());
        wire.replies.extend(reply.bytes().chain([b'\n']));
    }
}

pub(crate) fn read(buffer: &mut [u8]) -> usize {
    wire().replies.read(buffer).unwrap_or(0)
}

fn answer(request: &str) -> String {
    let field = |name: &str| {
        request.split(' ').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')).unwrap_or_default()
    };
    let world = this_rank().world;
    match field("cmd") {
        "init" => {
            super::start();
            "cmd=response_to_init rc=0 pmi_version=1 pmi_subversion=1".into()
        }
        "get_maxes" => format!(
            "cmd=maxes rc=0 kvsname_max={NAME_BYTES_MAX} keylen_max={KEY_BYTES_MAX} vallen_max={VALUE_BYTES_MAX}"
        ),
        "get_appnum" => format!("cmd=appnum rc=0 appnum={}", world.program_index),
        "get_universe_size" => format!("cmd=universe_size rc=0 size={}", world.size),
        "get_my_kvsname" => format!("cmd=my_kvsname rc=0 kvsname={}", super::store_name()),
        "put" => {
            super::put(field("key"), field("value"));
            "cmd=put_result rc=0".into()
        }
        "get" => match super::get(field("key")) {
            Some(value) => format!("cmd=get_result rc=0 value={value}"),
            None => "cmd=get_result rc=-1 msg=key_not_found value=unknown".into(),
        },
        "barrier_in" if field("group").is_empty() => {
            super::barrier();
            "cmd=barrier_out rc=0".into()
        }
        "finalize" => {
            super::finish();
            "cmd=finalize_ack rc=0".into()
        }
        "abort" => super::abort(field("exitcode").parse().unwrap_or(1)),
        _ => refuse(&format!(
            "the MPI asked its process manager for `{request}`, which cutline does not provide; use only \
             the ranks of MPI_COMM_WORLD, on an MPI that docs/reference/mpi.md lists"
        )),
    }
}
