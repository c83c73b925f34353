/** The selected entries of a listing, and the buttons that act on them. */

/** @import { TreeEntry } from "#schemas" */
import { getElement, renderList, setText } from "#scripts/dom.js";
import { formatCount } from "#scripts/format.js";
import { canWrite, hasFullAccess, isAdmin } from "#scripts/identity.js";
import { createButton, showMessage } from "#scripts/messages.js";
import {
  deleteEntries,
  moveEntries,
  pinEntries,
  renameEntry,
  undeleteEntries,
  unlockEntries,
} from "#scripts/operations.js";
import { getRoute, requestRefresh } from "#scripts/routes.js";

/** @type {Set<string>} */
export const selectedFileIds = new Set();
/**
 * The entries that wait for the user to open their destination.
 *
 * @type {TreeEntry[]}
 */
let movingEntries = [];
/** @type {Record<string, false | (() => unknown)>} */
let actions = {};

/** @param {TreeEntry[]} entries */
function beginMove(entries) {
  movingEntries = entries;
  showMessage("muted", "Open the directory to move into.");
  requestRefresh();
}

function endMove() {
  const entries = movingEntries;
  movingEntries = [];
  requestRefresh();
  return entries;
}

/**
 * @param {TreeEntry[]} entries
 * @returns {typeof actions}
 */
function listActions(entries) {
  if (getRoute().at) {
    return {};
  }
  if (movingEntries.length > 0) {
    return {
      [`Move ${formatCount(movingEntries.length, "item")} here`]: () => moveEntries(endMove(), getRoute().path),
      "Cancel move": endMove,
    };
  }
  const existing = entries.filter((entry) => !entry.deleted);
  const deleted = entries.filter((entry) => entry.deleted);
  const leased = existing.filter((entry) => entry.lease_member);
  const isEditable = existing.length > 0 && canWrite();
  return {
    Rename: isEditable && entries.length === 1 && (() => renameEntry(existing[0])),
    Move: isEditable && (() => beginMove(existing)),
    Delete: isEditable && (() => deleteEntries(existing)),
    "Restore deleted": deleted.length > 0 && canWrite() && (() => undeleteEntries(deleted)),
    "Keep offline": existing.length > 0 && hasFullAccess() && (() => pinEntries(existing)),
    Unlock: leased.length > 0 && isAdmin() && (() => unlockEntries(leased)),
  };
}

/**
 * Shows the buttons for the selected ones of `entries`, and returns their number.
 *
 * @param {TreeEntry[]} entries Those that pass the filter, so that no button acts on a hidden entry.
 */
export function renderSelection(entries) {
  const selected = entries.filter((entry) => selectedFileIds.has(entry.file_id));
  actions = listActions(selected);
  const labels = Object.keys(actions).filter((label) => actions[label]);
  renderList(
    "selection-actions",
    labels,
    (label) => createButton(label, () => actions[label] && actions[label]()),
    String,
  );
  const verbs = [...(canWrite() ? ["rename", "move", "delete"] : []), ...(hasFullAccess() ? ["keep offline"] : [])];
  const hint =
    verbs.length > 0 ? `Select entries to ${new Intl.ListFormat("en-GB", { type: "disjunction" }).format(verbs)}` : "";
  setText("selection-hint", labels.length === 0 && entries.length > 0 && !getRoute().at ? hint : "");
  const checked = selected.length > 0 && selected.length === entries.length;
  Object.assign(getElement("select-all"), { checked, indeterminate: selected.length > 0 && !checked });
  return selected.length;
}
