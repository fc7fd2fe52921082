//! In a process of its own, because it uses up every descriptor.

use cutline_net::{Key, Network, Ports, Purpose};
use rustix::process::{Resource, getrlimit, setrlimit};
use std::{fs::File, net::Ipv4Addr, time::Duration};

#[tokio::test]
async fn a_listener_outlives_a_shortage_of_descriptors() {
    let network = Network::new(&Key::generate());
    let mut listener = network.listen(Ports::default().bind(Ipv4Addr::LOCALHOST.into()).unwrap()).unwrap();
    let _waiting = std::net::TcpStream::connect(listener.address()).unwrap();

    let mut limit = getrlimit(Resource::Nofile);
    limit.current = Some(64);
    setrlimit(Resource::Nofile, limit).unwrap();
    let hoard: Vec<File> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    tokio::time::sleep(Duration::from_millis(50)).await;
    drop(hoard);

    network.dial(&listener.address().to_string(), Purpose::Output).await.unwrap();
    assert_eq!(listener.accept().await.0, Purpose::Output);
}
