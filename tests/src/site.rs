//! An etcd of the site's own, on a machine that is no part of the job.

use crate::Cluster;
use std::process::{Child, Stdio};

pub struct Site {
    pub url: String,
    etcd: Child,
}

impl Site {
    pub const MACHINE: usize = 9;

    pub fn start(cluster: &Cluster) -> Self {
        let [url, peers] =
            [2379, 2380].map(|port| format!("http://{}:{port}", cluster.lan.host(Self::MACHINE)));
        let mut etcd = cluster.sandbox.command("etcd");
        etcd.arg("--data-dir").arg(cluster.disk(Self::MACHINE)).stderr(Stdio::null());
        etcd.args([
            "--listen-client-urls",
            &url,
            "--advertise-client-urls",
            &url,
            "--listen-peer-urls",
            &peers,
        ]);
        Self { url, etcd: cluster.lan.on(Self::MACHINE, || cluster.sandbox.spawn(&mut etcd)) }
    }

    pub fn stop(mut self) {
        self.etcd.kill().unwrap();
        self.etcd.wait().unwrap();
    }
}
