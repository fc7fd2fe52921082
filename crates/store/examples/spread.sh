#!/bin/bash
# unshare --user --map-root-user --net spread.sh SPREAD FOLDER one|three MBIT_OF_NODE_1
# Four nodes copy their pieces to each other on links of 1 Gbit/s; then node 4 fetches what node 0 had.
ip link add hub type bridge; ip link set hub up
for n in 0 1 2 3 4; do
    a=$(((n + 3) % 4)) b=$(((n + 2) % 4)) c=$(((n + 1) % 4))
    [ "$3" = one ] && b=$a c=$a
    orders="$((3 * a))@$a $((3 * b + 1))@$b $((3 * c + 2))@$c" delay=3
    [ $n = 4 ] && delay=12 orders=$([ "$3" = one ] && echo 0@1 1@1 2@1 || echo 0@1 1@2 2@3)
    (sleep $delay; echo "$orders"; sleep $((20 - delay))) | unshare --net "$1" "$2/$n" $n &
    sleep 0.05
    shape="root tbf rate $([ $n = 1 ] && echo "$4" || echo 1000)mbit burst 2mb latency 20ms"
    ip link add n$n master hub up type veth peer name own netns $!
    nsenter -t $! -n sh -c "ip addr add 10.7.0.1$n/24 dev own; ip link set own up; tc qdisc add dev own $shape"
    tc qdisc add dev n$n $shape
done
wait
