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
    [ ${#packages[@]} = 0 ] && return
    if ! command -v apt-get > /dev/null; then
        echo "install these with your system's package manager, and try again: ${packages[*]}" >&2
        return 1
    fi
    echo "installing ${packages[*]}"
    as_root apt-get update -qq
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${packages[@]}"
}
