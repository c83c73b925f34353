#!/bin/bash
# Times cold reads on the mount: `ls -l`, `cp -r` against `get -r`, and point samples of a cloud-optimized GeoTIFF.
# Usage: benchmarks/mount-reads.sh [BINARY [TESTBED [FILE_COUNT [SCENARIO_OPTION...]]]]
# Without options there is no WAN. With `--profile field --sites 8 --servers 16`, both readers are behind Starlink.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-target/release/meshdrive-testbed}
file_count=${3:-20000}

if [ -z "${HAS_FLEET:-}" ]; then
    options=("${@:4}")
    [ $# -gt 3 ] || options=(--sites 3 --servers 6)
    HAS_FLEET=1 exec "$testbed" scenario --binary "$binary" --laptops 7 "${options[@]}" \
        run "$0" "$binary" "$testbed" "$file_count"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data
trap 'jobs -p | xargs -r kill; wait; rm -rf --one-file-system "$work_directory"' EXIT

count_received_bytes() {
    curl --silent --unix-socket "$MESHDRIVE_CLUSTER_DIR/$1/api.sock" http://localhost/metrics |
        awk '/^meshdrive_chunk_received_bytes_total/ { sum += $NF } END { printf "%d", sum }'
}

# measure_command LABEL PEER COMMAND...
measure_command() {
    local start_bytes start_time
    start_bytes=$(count_received_bytes "$2") start_time=$(date +%s%N)
    "${@:3}" > /dev/null
    printf '%-28s %7d ms %8d KiB fetched\n' "$1" $((($(date +%s%N) - start_time) / 1000000)) \
        $((($(count_received_bytes "$2") - start_bytes) / 1024))
}

mkdir -p source/flat
python3 - "$file_count" <<'END'
import os, random, sys
for index in range(int(sys.argv[1])):
    open(f"source/flat/{index}", "wb").close()
    # The tree that `cp -r` reads has other bytes than that of `get -r`, which warms the site's servers.
    for tree in ("fetched", "copied"):
        os.makedirs(f"source/{tree}/{index // 100}", exist_ok=True)
        with open(f"source/{tree}/{index // 100}/{index}", "wb") as file:
            file.write(os.urandom(4096))
with open("raster.bin", "wb") as file:
    file.write(os.urandom(2 * 8192 * 8192))
with open("raster.hdr", "w") as file:
    file.write("ENVI\nsamples = 8192\nlines = 8192\nbands = 1\ndata type = 12\nbyte order = 0\n")
generator = random.Random(1)
with open("points", "w") as file:
    file.writelines(f"{generator.randrange(8192)} {generator.randrange(8192)}\n" for _ in range(20))
END
gdal_translate -q -of COG -co COMPRESS=NONE raster.bin source/raster.tif
"$binary" --peer laptop-0 put --recursive source site > /dev/null
"$binary" --peer laptop-6 --json mount drive > mount.log &
until [ -s mount.log ] && [ -e drive/site/raster.tif ]; do kill -0 $!; sleep 0.1; done

measure_command "first ls -l" laptop-6 ls -l drive/site/flat
measure_command "second ls -l" laptop-6 ls -l drive/site/flat
measure_command "get -r" laptop-4 "$binary" --peer laptop-4 get --recursive site/fetched fetched
measure_command "cp -r" laptop-6 cp -r drive/site/copied copied
measure_command "20 samples, 512 KiB tiles" laptop-6 sh -c 'gdallocationinfo -valonly drive/site/raster.tif < points > values'
measure_command "cp within the drive" laptop-6 cp drive/site/raster.tif drive/site/copy.tif
gdallocationinfo -valonly source/raster.tif < points | cmp - values
cmp source/raster.tif drive/site/copy.tif
diff -r source/fetched fetched
diff -r source/copied copied
