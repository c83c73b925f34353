/** The availability of volumes, and what exists only at their homes. */

/** @import { Status, VolumeStatus } from "#schemas" */
/** @import { Badge } from "#scripts/offline.js" */
import { createElement, getElement, renderList } from "#scripts/dom.js";
import { formatDuration, formatSize } from "#scripts/format.js";
import { isInTree } from "#scripts/paths.js";
import { createLink } from "#scripts/routes.js";

/**
 * Returns the volume that has `path`, if it has a home. Such a volume is available or not whatever `status.ready` says.
 *
 * @param {Status | null} status
 * @param {string} path
 */
export function findHome(status, path) {
  return status?.volumes?.find((volume) => volume.site && isInTree(path, volume.path));
}

/** @param {{used_bytes?: number | null, quota_bytes?: number | null}} volume */
export function describeUsage({ used_bytes, quota_bytes }) {
  const usage = typeof used_bytes === "number" ? formatSize(used_bytes) : "unknown";
  return typeof quota_bytes === "number" ? `${usage} of ${formatSize(quota_bytes)}` : usage;
}

/** @param {VolumeStatus} volume */
function describeRisk({ site, single_site_bytes, oldest_single_site_seconds, single_site_is_lower_bound }) {
  const prefix = single_site_is_lower_bound ? "at least " : "";
  const age = oldest_single_site_seconds ? `, the oldest for ${formatDuration(oldest_single_site_seconds)}` : "";
  return single_site_bytes ? `${prefix}${formatSize(single_site_bytes)} only at ${site}${age}` : "";
}

/**
 * @param {Status | null} status
 * @param {string} path
 * @returns {Badge[]} None unless `path` is the directory of a volume.
 */
export function listVolumeBadges(status, path) {
  const volume = status?.volumes?.find((volume) => isInTree(volume.path, path));
  /** @type {Badge[]} */
  const badges = volume
    ? [
        ["muted", volume.site ? `home at ${volume.site}` : "volume"],
        ["bad", volume.available ? "" : "unavailable"],
        ["warning", describeRisk(volume)],
        ["muted", volume.read_only ? "read-only" : ""],
        ["muted", typeof volume.quota_bytes === "number" ? describeUsage(volume) : ""],
      ]
    : [];
  return badges.filter(([, text]) => text);
}

/** @param {Status} status */
export function renderVolumes({ volumes = [] }) {
  getElement("volume-panel").hidden = volumes.length === 0;
  renderList("volumes", volumes, (volume) => {
    const { path, site, available, single_site_bytes } = volume;
    const risk = single_site_bytes === 0 ? "Everything has a copy at another site" : describeRisk(volume);
    return createElement(
      "li",
      !available ? "bad" : single_site_bytes ? "warning" : "good",
      createElement("strong", "", createLink(path, { path })),
      createElement("div", "", `${available ? "Available" : "Unavailable"}, ${site ? `home at ${site}` : "no home"}`),
      createElement("div", "muted", risk),
    );
  });
}
