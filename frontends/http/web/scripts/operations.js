/** Creating, renaming, moving, deleting and restoring entries. */

/** @import { LeaseState, TreeEntry, TreeReport, VersionInfo } from "#schemas" */
import { buildUrl, callApi, createWriteHeaders, getNewestVersion, hasCode } from "#scripts/api.js";
import { describeError, formatCount, formatTime } from "#scripts/format.js";
import { askQuestion, showMessage } from "#scripts/messages.js";
import { foldPath, getParent, getShapefileStem, joinPath, validateName } from "#scripts/paths.js";
import { changeRoute, requestRefresh } from "#scripts/routes.js";

const MAX_CONCURRENT_OPERATIONS = 4;
const MAX_REPORTED_FAILURES = 3;

/** @param {string[]} failures */
function summarizeFailures(failures, count = failures.length) {
  return `${count} failed: ${failures.slice(0, MAX_REPORTED_FAILURES).join("; ")}${count > MAX_REPORTED_FAILURES ? "; …" : ""}`;
}

/**
 * Returns the parts of each shapefile as one group that begins with its `.shp`, and every other entry alone.
 *
 * @param {TreeEntry[]} entries
 */
function groupByShapefile(entries) {
  /** @type {Map<string, TreeEntry[]>} */
  const units = new Map();
  for (const entry of entries) {
    const [path, stem] = [foldPath(entry.path), entry.kind === "file" && getShapefileStem(entry.path)];
    const key = stem ? foldPath(`${stem}.shp`) : path;
    const unit = units.get(key) ?? [];
    units.set(key, key === path ? [entry, ...unit] : [...unit, entry]);
  }
  return [...units.values()];
}

/**
 * Fails if `parts` belong to a shapefile that is leased, or if the move or deletion of one of them would be refused.
 *
 * @param {TreeEntry[]} parts
 * @param {string} [directory] The destination of a move.
 */
async function checkShapefile(parts, directory) {
  const stem = parts[0].kind === "file" && getShapefileStem(parts[0].path);
  if (!stem) {
    return;
  }
  for (const path of new Set([`${stem}.shp`, ...parts.map((part) => part.path)])) {
    /** @type {LeaseState} */
    const { holder } = await callApi("GET", buildUrl("/v1/leases", path));
    if (holder) {
      throw new Error(`${holder.member} holds the lease of ${path}`);
    }
  }
  for (const { path, name, etag } of parts) {
    if ((await getNewestVersion(path))?.etag !== etag) {
      throw new Error(`${path} has changed since it was listed`);
    }
    if (directory !== undefined && (await getNewestVersion(joinPath(directory, name)))) {
      throw new Error(`${joinPath(directory, name)} exists`);
    }
  }
}

/**
 * Applies `operation` to each of `entries`. A failure does not stop the others.
 *
 * @param {TreeEntry[]} entries
 * @param {string} pastTenseVerb
 * @param {(entry: TreeEntry) => Promise<unknown>} operation
 * @param {(unit: TreeEntry[]) => Promise<void>} [checkUnit] With it, the parts of a shapefile are checked together, and
 *   a failure stops the remaining parts.
 */
async function runBatch(entries, pastTenseVerb, operation, checkUnit) {
  /** @type {string[]} */
  const failures = [];
  let successCount = 0;
  const queue = (checkUnit ? groupByShapefile(entries) : entries.map((entry) => [entry])).values();
  const runWorker = async () => {
    for (const unit of queue) {
      showMessage("muted", `${pastTenseVerb} ${successCount} of ${entries.length}…`);
      try {
        await checkUnit?.(unit);
        for (; unit.length > 0; unit.shift()) {
          await operation(unit[0]);
          successCount++;
        }
      } catch (error) {
        failures.push(...unit.map((entry) => `${entry.path}: ${describeError(error)}`));
      }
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
    await runBatch([entry], "Renamed", () => moveEntry(entry, destination), checkShapefile);
  }
}

/**
 * @param {TreeEntry[]} entries
 * @param {string} directory
 */
export function moveEntries(entries, directory) {
  const movedEntries = entries.filter((entry) => getParent(entry.path) !== directory);
  return runBatch(
    movedEntries,
    "Moved",
    (entry) => moveEntry(entry, joinPath(directory, entry.name)),
    (unit) => checkShapefile(unit, directory),
  );
}

/** @param {TreeEntry[]} entries */
export async function deleteEntries(entries) {
  const title = `Delete ${formatCount(entries.length, "item")} for everyone?`;
  const items = entries.map(({ path, kind }) => (kind === "file" ? path : `${path}/ with everything in it`));
  if (
    (await askQuestion({ title, items, text: 'You can undo this under "Show deleted".', label: "Delete" })) !== null
  ) {
    await runBatch(
      entries,
      "Deleted",
      ({ path, kind, etag }) =>
        kind === "file"
          ? callApi("DELETE", buildUrl("/v1/files", path), { headers: createWriteHeaders(etag) })
          : callApi("DELETE", buildUrl("/v1/trees", path)).then(checkReport),
      checkShapefile,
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
 * Restores the version of `path` that `query` selects, with the other parts of its shapefile.
 *
 * @param {string} path
 * @param {Record<string, string | number>} query
 * @param {string} [baseEtag]
 * @returns {Promise<VersionInfo[] | null>} The saved versions, or null if there is no other part and nothing is saved.
 */
export async function restoreShapefile(path, query, baseEtag) {
  const url = buildUrl("/web/shapefile-restores", path, query);
  return getShapefileStem(path) ? callApi("POST", url, { headers: createWriteHeaders(baseEtag) }) : null;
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
      text: `${confirmedPlan ? "Files have changed since the last question. " : ""}This restores ${formatCount(plan.restored_count, "item")} and deletes ${plan.deleted_count}, for everyone. ${getShapefileStem(path) ? "The other parts of a shapefile are restored too. " : ""}The present state stays in the history.`,
      items: listChanges(plan),
      label: "Restore",
    });
    if (answer === null) {
      return;
    }
    confirmedPlan = plan;
  }
  showMessage("muted", "Restoring. Keep this page open…");
  const parts = await restoreShapefile(path, { at });
  if (parts) {
    changeRoute({ at: "" });
    return showMessage("good", `Restored ${formatCount(parts.length, "part")} of the shapefile.`);
  }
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
