# Exports /disk/export with the kernel's NFS server, in versions 3 and 4, as sites do: synchronously, with
# delegations, and with no trust in a client's root. Only the lease is not the default, of 90 seconds.
# It also starts the job's etcd.
set -e
lease_seconds=30
mkdir -p /disk/export
touch /var/lib/nfs/etab /var/lib/nfs/rmtab
mount -t nfsd nfsd /proc/fs/nfsd
mount -t rpc_pipefs rpc_pipefs /var/lib/nfs/rpc_pipefs
printf '[general]\npipefs-directory=/var/lib/nfs/rpc_pipefs\n' >/etc/nfs.conf
etcd --data-dir /disk/etcd --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://guest0:2379 \
    >/disk/etcd.log 2>&1 &
rpcbind
nfsdcld
echo "/disk/export 192.0.2.0/24(rw,sync,no_subtree_check,fsid=0)" >/etc/exports
exportfs -r
rpc.mountd
rpc.statd --no-notify
rpc.nfsd --lease-time $lease_seconds --grace-time $lease_seconds 8

# After a restart, clients get some time to claim their locks again. The first start has none to wait for.
if [ -e /disk/has-served ]; then
    sm-notify -f
else
    echo Y >/proc/fs/lockd/nlm_end_grace
    touch /disk/has-served
fi
