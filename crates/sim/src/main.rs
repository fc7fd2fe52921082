use cutline_sim::campaign;
use std::sync::atomic::{AtomicU64, Ordering};
thread_local!(static SEED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
fn main() {
    let a: Vec<u64> = std::env::args().skip(1).map(|a| a.parse().unwrap()).collect();
    if a.len() == 1 { println!("{:?}", campaign::run(a[0], true)); return; }
    std::panic::set_hook(Box::new(|i| eprintln!("seed {}: {i}", SEED.get())));
    let next = AtomicU64::new(a[0]);
    std::thread::scope(|s| for _ in 0..8 { s.spawn(|| loop {
        let seed = next.fetch_add(1, Ordering::Relaxed);
        if seed >= a[1] { break }
        SEED.set(seed);
        if let Err(v) = campaign::run(seed, false) { println!("{seed} {v}"); }
    }); });
}
