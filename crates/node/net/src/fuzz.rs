//! What is read inside TLS before a message's own type takes over, and the key's file.

use crate::{Key, Purpose, hello, receive};
use cutline_fuzz::{check, scratch_folder};
use tokio::io::{join, sink};

#[test]
fn net_hello_and_frames() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let mut seed = Vec::new();
    runtime.block_on(async {
        let _unanswered = hello::say(&mut join(&[][..], &mut seed), Purpose::Copy).await;
        crate::send(&mut seed, &vec!["ocean", "ice"]).await.unwrap();
    });
    check("net_hello_and_frames", &[seed], |bytes| {
        runtime.block_on(async {
            let _ = hello::say(&mut join(bytes, sink()), Purpose::Copy).await;
            let mut stream = join(bytes, sink());
            hello::answer(&mut stream).await.is_ok() && receive::<Vec<String>>(&mut stream).await.is_ok()
        })
    });
}

#[test]
fn net_key() {
    let folder = scratch_folder();
    let path = folder.path().join("key");
    Key::create(&path).unwrap();
    check("net_key", &["a7".repeat(32).into()], |bytes| {
        std::fs::write(&path, bytes).unwrap();
        Key::load(&path).is_ok()
    });
}

#[test]
fn net_packing() {
    const BYTES_MAX: usize = 1 << 20;
    let seed = crate::packing::pack(&b"host17:7000 ".repeat(999)).unwrap();
    check("net_packing", &[seed], |bytes| {
        crate::packing::unpack(bytes, BYTES_MAX).inspect(|plain| assert!(plain.len() <= BYTES_MAX)).is_ok()
    });
}
