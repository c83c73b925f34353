#!/bin/bash
# Runs a command with a new Wine prefix that has Python, SQLite and GDAL, and stops that prefix's programs afterwards.
# Usage: tests/laptop/with-wine.sh COMMAND...
set -euo pipefail

# The Windows builds of SQLite, Python and GDAL, which is part of Fiona.
programs=${XDG_CACHE_HOME:-$HOME/.cache}/meshdrive/windows-programs
if [ ! -e "$programs/installed" ]; then
    rm -rf "$programs"
    CONDA_OVERRIDE_WIN=10 micromamba create --quiet --yes --platform win-64 --prefix "$programs" --channel conda-forge \
        python=3.11 sqlite=3.51
    python3 -m pip install --quiet --root-user-action ignore --platform win_amd64 --python-version 3.11 --only-binary :all: \
        --target "$programs/Lib/site-packages" fiona==1.10.1
    touch "$programs/installed"
fi
export WINEPATH="Z:$programs;Z:$programs/Library/bin"

WINEPREFIX=$(mktemp -d)
export WINEPREFIX WINEDEBUG=-all WINEDLLOVERRIDES='mscoree=;mshtml=;winemenubuilder.exe=;winedbg.exe=' LC_ALL=C.UTF-8
export CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER=wine
trap 'wineserver --kill || true; wineserver --wait; rm -rf "$WINEPREFIX"' EXIT
# Wine's services must not inherit a pipe of the command, whose reader would wait for their exit.
{ wineserver --persistent && wineboot --init; } < /dev/null > /dev/null 2>&1

# Rust's standard library imports this function, which Wine 8 lacks.
x86_64-w64-mingw32-gcc -shared -x c -o "$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll" - <<'SOURCE'
#include <windows.h>
#include <ntsecapi.h>
BOOL WINAPI ProcessPrng(PBYTE buffer, SIZE_T length) { return RtlGenRandom(buffer, length); }
SOURCE

"$@"
