#!/bin/bash
# Builds a Debian package and prints its path.
# Usage: packaging/build-deb.sh [OUTPUT_DIRECTORY]   (default: dist)
# MESHDRIVE_BINARY names an existing binary to package, instead of building one.
set -euo pipefail
umask 022

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${1:-$repository/dist}")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root
binary=$root/usr/bin/meshdrive

if [ -z "${MESHDRIVE_BINARY:-}" ]; then
    cargo build --release --locked --manifest-path "$repository/Cargo.toml" --target-dir "$repository/target"
fi
install -D --strip "${MESHDRIVE_BINARY:-$repository/target/release/meshdrive}" "$binary"

cd "$repository"
for scope in system user; do
    install -D -m 0644 -t "$root/usr/lib/systemd/$scope" "packaging/systemd/$scope"/*.service
done
# The pages keep the repository's layout, so that their relative links work.
find ./*.md LICENSE docs journal -type f -exec install -D -m 0644 {} "$root/usr/share/doc/meshdrive/{}" \;
install -m 0644 LICENSE "$root/usr/share/doc/meshdrive/copyright"
install -D -t "$root/DEBIAN" packaging/debian/postinst packaging/debian/prerm

install_completions() {
    "$binary" completions "$1" | install -D -m 0644 /dev/stdin "$root/usr/share/$2"
}
install_completions bash bash-completion/completions/meshdrive
install_completions fish fish/vendor_completions.d/meshdrive.fish
install_completions zsh zsh/vendor-completions/_meshdrive

# dpkg-shlibdeps insists on a debian/control file in its working directory.
install -D /dev/null "$work_directory/debian/control"
libraries=$(cd "$work_directory" && dpkg-shlibdeps -O "$binary")
version=$("$binary" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" -e "s/@LIBRARIES@/${libraries#*=}/" \
    packaging/debian/control > "$root/DEBIAN/control"

package=$output_directory/meshdrive_${version}_$architecture.deb
mkdir -p "$output_directory"
dpkg-deb --root-owner-group --build "$root" "$package" >&2
echo "$package"
