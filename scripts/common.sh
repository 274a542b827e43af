# shellcheck shell=bash
# What the scripts share. Sourcing it moves to the root of the checkout.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo --preserve-env "$@"; fi
}

# Each argument is COMMAND:PACKAGE. Installs the Debian or Ubuntu package of every command that is missing.
need() {
    local tool packages=()
    for tool in "$@"; do
        PATH="$PATH:/usr/sbin:/sbin" command -v "${tool%%:*}" > /dev/null || packages+=("${tool#*:}")
    done
    need_packages "${packages[@]}"
}

# Installs those of these Debian or Ubuntu packages that are missing.
need_packages() {
    local package packages=()
    for package in "$@"; do
        [ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2> /dev/null)" = installed ] || packages+=("$package")
    done
    [ ${#packages[@]} = 0 ] && return
    if ! command -v apt-get > /dev/null; then
        echo "install these with your system's package manager, and try again: ${packages[*]}" >&2
        return 1
    fi
    echo "installing ${packages[*]}"
    # The linters and the tests install at the same time, and apt does not wait for its own locks.
    as_root flock scripts/common.sh apt-get update -qq
    as_root flock scripts/common.sh env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq -y --no-install-recommends "${packages[@]}"
}

# Installs the programs that the tests drive.
need_test_programs() {
    need cc:gcc g++:g++ make:make python3:python3 redis-server:redis-server redis-cli:redis-tools \
        memcached:memcached nginx:nginx-light javac:default-jdk-headless go:golang-go gdb:gdb bwrap:bubblewrap \
        fio:fio qemu-img:qemu-utils nbdcopy:libnbd-bin nbdsh:python3-libnbd \
        fusermount3:fuse3 e2fsck:e2fsprogs sqlite3:sqlite3 jq:jq chromium:chromium \
        pg_ctlcluster:postgresql ip:iproute2 nft:nftables xz:xz-utils vde_switch:vde-switch wirefilter:vde-wirefilter \
        strace:strace bindfs:bindfs mkfs.xfs:xfsprogs pkg-config:pkg-config \
        runc:runc podman:podman containerd:containerd busybox:busybox-static promtool:prometheus
    need_packages python3-pytest libnbd-dev liburing-dev libaio-dev libfuse3-dev
    # Without it only the tests of moves fail.
    [ -n "${FATEWIRE_CRIU-}" ] || testing/install/unpack-criu target/criu > /dev/null || true
}
