#!/bin/bash
# Runs cargo for 64-bit Windows, with its output in target/windows.
# Usage: packaging/windows/cargo.sh CARGO_ARGUMENT...
# It needs MinGW-w64, NASM, and either rustup's target x86_64-pc-windows-gnu or micromamba.
set -euo pipefail
cd "$(dirname "$0")/../.."

export CARGO_BUILD_TARGET=x86_64-pc-windows-gnu CARGO_TARGET_DIR=$PWD/target/windows
if [ ! -d "$(rustc --print target-libdir --target $CARGO_BUILD_TARGET)" ]; then
    # The standard library is built from its source.
    version=1.95.0
    toolchain=${XDG_CACHE_HOME:-$HOME/.cache}/meshdrive/rust-$version
    mkdir -p "$(dirname "$toolchain")"
    (
        flock 9
        if [ ! -e "$toolchain/installed" ]; then
            rm -rf "$toolchain"
            micromamba create --quiet --yes --prefix "$toolchain" --channel conda-forge "rust=$version" "rust-src=$version" >&2
            touch "$toolchain/installed"
        fi
    ) 9> "$toolchain.lock"
    export PATH=$toolchain/bin:$PATH RUSTC_BOOTSTRAP=1 CARGO_UNSTABLE_BUILD_STD=std,panic_abort
fi
exec cargo "$@"
