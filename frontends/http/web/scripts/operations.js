/** Creating, renaming, moving, deleting and restoring entries. */

/** @import { TreeEntry, TreeReport } from "#schemas" */
import { buildUrl, callApi, createWriteHeaders, hasCode } from "#scripts/api.js";
import { describeError, formatCount, formatTime } from "#scripts/format.js";
import { askQuestion, showMessage } from "#scripts/messages.js";
import { getParent, joinPath, validateName } from "#scripts/paths.js";
import { changeRoute, requestRefresh } from "#scripts/routes.js";

const MAX_CONCURRENT_OPERATIONS = 4;
const MAX_REPORTED_FAILURES = 3;

/** @param {string[]} failures */
function summarizeFailures(failures, count = failures.length) {
  return `${count} failed: ${failures.slice(0, MAX_REPORTED_FAILURES).join("; ")}${count > MAX_REPORTED_FAILURES ? "; …" : ""}`;
}

/**
 * Applies `operation` to each of `entries`. A failure does not stop the others.
 *
 * @param {TreeEntry[]} entries
 * @param {string} pastTenseVerb
 * @param {(entry: TreeEntry) => Promise<unknown>} operation
 */
async function runBatch(entries, pastTenseVerb, operation) {
  /** @type {string[]} */
  const failures = [];
  let successCount = 0;
  const queue = entries.values();
  const runWorker = async () => {
    for (const entry of queue) {
      showMessage("muted", `${pastTenseVerb} ${successCount} of ${entries.length}…`);
      await operation(entry).then(
        () => successCount++,
        (error) => failures.push(`${entry.path}: ${describeError(error)}`),
      );
    }
  };
  await Promise.all(Array.from({ length: MAX_CONCURRENT_OPERATIONS }, runWorker));
  requestRefresh();
  const summary = `${pastTenseVerb} ${formatCount(successCount, "item")}.`;
  showMessage(
    failures.length > 0 ? "bad" : "good",
    failures.length > 0 ? `${summary} ${summarizeFailures(failures)}` : summary,
  );
}

/** @param {TreeReport} report */
function checkReport(report) {
  if (report.failed_count > 0) {
    throw new Error(
      summarizeFailures(
        report.failures.map(({ path, problem }) => `${path}: ${problem.detail}`),
        report.failed_count,
      ),
    );
  }
  return report;
}

/** @param {string} parent */
export async function createDirectory(parent) {
  const name = await askQuestion({ title: "Name of the new directory", label: "Create", value: "" });
  if (name !== null) {
    await callApi("PUT", buildUrl("/v1/dirs", joinPath(parent, validateName(name.trim()))));
    requestRefresh();
  }
}

/**
 * @param {TreeEntry} entry
 * @param {string} to
 */
async function moveEntry({ path, etag }, to) {
  try {
    await callApi("POST", "/v1/moves", {
      headers: createWriteHeaders(),
      body: JSON.stringify({ from: path, to, from_etag: etag }),
    });
  } catch (error) {
    throw etag && hasCode(error, "precondition_required") ? new Error(`${to} exists`) : error;
  }
}

/** @param {TreeEntry} entry */
export async function renameEntry(entry) {
  const name = await askQuestion({ title: `New name of ${entry.name}`, label: "Rename", value: entry.name });
  if (name !== null && name !== entry.name) {
    const destination = joinPath(getParent(entry.path), validateName(name.trim()));
    await runBatch([entry], "Renamed", () => moveEntry(entry, destination));
  }
}

/**
 * @param {TreeEntry[]} entries
 * @param {string} directory
 */
export function moveEntries(entries, directory) {
  const movedEntries = entries.filter((entry) => getParent(entry.path) !== directory);
  return runBatch(movedEntries, "Moved", (entry) => moveEntry(entry, joinPath(directory, entry.name)));
}

/** @param {TreeEntry[]} entries */
export async function deleteEntries(entries) {
  const title = `Delete ${formatCount(entries.length, "item")} for everyone?`;
  const items = entries.map(({ path, kind }) => (kind === "file" ? path : `${path}/ with everything in it`));
  if (
    (await askQuestion({ title, items, text: 'You can undo this under "Show deleted".', label: "Delete" })) !== null
  ) {
    await runBatch(entries, "Deleted", ({ path, kind, etag }) =>
      kind === "file"
        ? callApi("DELETE", buildUrl("/v1/files", path), { headers: createWriteHeaders(etag) })
        : callApi("DELETE", buildUrl("/v1/trees", path)).then(checkReport),
    );
  }
}

/** @param {TreeEntry[]} entries */
export function undeleteEntries(entries) {
  return runBatch(entries, "Restored", ({ path }) => callApi("POST", buildUrl("/v1/trees", path)).then(checkReport));
}

/** @param {TreeEntry[]} entries */
export function pinEntries(entries) {
  return runBatch(entries, "Pinned", ({ path }) => callApi("PUT", buildUrl("/v1/pins", path)));
}

/** @param {TreeEntry[]} entries */
export async function unlockEntries(entries) {
  const text = "Whoever has one of these files open can then no longer save it under that lock.";
  if (
    (await askQuestion({ title: "End the locks?", text, items: entries.map(({ path }) => path), label: "Unlock" })) !==
    null
  ) {
    await runBatch(entries, "Unlocked", ({ path }) => callApi("DELETE", buildUrl("/v1/leases", path, { force: true })));
  }
}

/**
 * Shows what the restore of the file or tree at `path` would change, and performs it once the user has confirmed the
 * changes that it would still make.
 *
 * @param {string} path
 * @param {string} at
 */
export async function restoreTree(path, at) {
  /** @type {TreeReport | null} */
  let confirmedPlan = null;
  for (;;) {
    showMessage("muted", "Comparing with the present…");
    /** @type {TreeReport} */
    const plan = await callApi("POST", buildUrl("/v1/trees", path, { at, dry_run: true }));
    if (plan.changes.length === 0) {
      return showMessage("good", "Nothing has changed since then.");
    }
    if (confirmedPlan && describePlan(plan) === describePlan(confirmedPlan)) {
      break;
    }
    const answer = await askQuestion({
      title: `Restore ${path || "the whole drive"} to ${formatTime(Date.parse(at) * 1e6)}?`,
      text: `${confirmedPlan ? "Files have changed since the last question. " : ""}This restores ${formatCount(plan.restored_count, "item")} and deletes ${plan.deleted_count}, for everyone. The present state stays in the history.`,
      items: listChanges(plan),
      label: "Restore",
    });
    if (answer === null) {
      return;
    }
    confirmedPlan = plan;
  }
  showMessage("muted", "Restoring. Keep this page open…");
  const report = checkReport(await callApi("POST", buildUrl("/v1/trees", path, { at })));
  changeRoute({ at: "" });
  showMessage("good", `Restored ${formatCount(report.restored_count, "item")} and deleted ${report.deleted_count}.`);
}

/** @param {TreeReport} plan */
function listChanges(plan) {
  return plan.changes.map((change) => `${change.action} ${change.path}`);
}

/**
 * Returns equal text for two plans with the same changes. An incomplete list of changes is an arbitrary subset.
 *
 * @param {TreeReport} plan
 */
function describePlan(plan) {
  const isComplete = plan.changes.length === plan.restored_count + plan.deleted_count;
  return JSON.stringify([plan.restored_count, plan.deleted_count, isComplete && listChanges(plan).sort()]);
}
