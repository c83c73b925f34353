/** Creating, renaming, moving, deleting and restoring entries. */

/** @import { TreeEntry, TreeReport, VersionInfo } from "#schemas" */
import { ApiError, buildUrl, callApi, createWriteHeaders, getNewestVersion, hasCode, isOutage } from "#scripts/api.js";
import { describeError, formatCount, formatTime } from "#scripts/format.js";
import { askQuestion, showMessage } from "#scripts/messages.js";
import { SHAPEFILE_EXTENSIONS, foldPath, getParent, getShapefileStem, joinPath, validateName } from "#scripts/paths.js";
import { changeRoute, requestRefresh } from "#scripts/routes.js";

const MAX_CONCURRENT_OPERATIONS = 4;
const MAX_REPORTED_FAILURES = 3;
/** How often a request for a tree is sent while its outcome is unknown. */
const MAX_TREE_ATTEMPTS = 4;
const TREE_RETRY_DELAY_MS = 5000;

/** A request for a tree that has made some of its changes. */
class PartialFailure extends Error {
  /** @param {TreeReport} report */
  constructor(report) {
    const failures = report.failures.map(({ path, problem }) => `${path}: ${problem.detail}`);
    const unknownNote = report.unknown_count > 0 ? `. ${report.unknown_count} of those may have succeeded` : "";
    super(summarizeFailures(failures, report.failed_count) + unknownNote);
    this.report = report;
  }
}

/** @typedef {{root_count: number, file_count: number, failed_count: number, failures: string[]}} MoveReport */

/** A move between volumes that has left some of its files. */
class PartialMove extends Error {
  /** @param {MoveReport} report */
  constructor({ file_count, failed_count, failures }) {
    super(`${summarizeFailures(failures, failed_count)}. Repeating the move continues it`);
    this.fileCount = file_count;
  }
}

/**
 * Concurrent moves ask their questions one after another.
 *
 * @type {Promise<unknown>}
 */
let lastMergeQuestion = Promise.resolve();

/** @param {TreeReport} report */
function countChanges(report) {
  return {
    restoredCount: report.restored_count + report.earlier_restored_count,
    deletedCount: report.deleted_count + report.earlier_deleted_count,
  };
}

/** @param {string[]} failures */
function summarizeFailures(failures, count = failures.length) {
  return `${count} failed: ${failures.slice(0, MAX_REPORTED_FAILURES).join("; ")}${count > MAX_REPORTED_FAILURES ? "; …" : ""}`;
}

/**
 * Returns the parts of each shapefile as one group, in the order of `SHAPEFILE_EXTENSIONS`, and every other entry alone.
 *
 * @param {TreeEntry[]} entries
 */
function groupByShapefile(entries) {
  const getPartIndex = (/** @type {TreeEntry} */ { name }) => SHAPEFILE_EXTENSIONS.indexOf(foldPath(name).slice(-3));
  /** @type {Map<string, TreeEntry[]>} */
  const units = new Map();
  for (const entry of entries) {
    const stem = entry.kind === "file" && getShapefileStem(entry.path);
    const key = stem ? `${foldPath(stem)}/` : entry.path;
    units.set(key, [...(units.get(key) ?? []), entry]);
  }
  return [...units.values()].map((unit) => unit.sort((first, second) => getPartIndex(first) - getPartIndex(second)));
}

/**
 * Applies `operation` to each of `entries`. A failure does not stop the others.
 *
 * @param {TreeEntry[]} entries
 * @param {string} pastTenseVerb
 * @param {(entry: TreeEntry) => Promise<unknown>} operation It returns the number of items if it changes a tree.
 * @param {(unit: TreeEntry[]) => Promise<number | null>} [unitOperation] Changes the selected parts of a shapefile in
 *   one transaction, and returns the number of changed files. If it returns null, `operation` is applied to each.
 */
async function runBatch(entries, pastTenseVerb, operation, unitOperation) {
  /** @type {string[]} */
  const failures = [];
  let [successCount, changeCount] = [0, 0];
  const queue = (unitOperation ? groupByShapefile(entries) : entries.map((entry) => [entry])).values();
  const runWorker = async () => {
    for (const unit of queue) {
      showMessage("muted", `${pastTenseVerb} ${successCount} of ${entries.length}…`);
      try {
        const partCount = unit[0].kind === "file" && getShapefileStem(unit[0].path) && (await unitOperation?.(unit));
        if (partCount) {
          successCount += partCount;
          changeCount += partCount;
          continue;
        }
        for (; unit.length > 0; unit.shift()) {
          const result = await operation(unit[0]);
          successCount++;
          changeCount += typeof result === "number" ? result : 1;
        }
      } catch (error) {
        changeCount += error instanceof PartialFailure ? countItems(error.report) : 0;
        changeCount += error instanceof PartialMove ? error.fileCount : 0;
        failures.push(...unit.map((entry) => `${entry.path}: ${describeError(error)}`));
      }
    }
  };
  await Promise.all(Array.from({ length: MAX_CONCURRENT_OPERATIONS }, runWorker));
  requestRefresh();
  if (failures.length > 0) {
    return showMessage("bad", `${pastTenseVerb} ${formatCount(changeCount, "item")}. ${summarizeFailures(failures)}`);
  }
  const entryNote =
    changeCount > successCount ? `, and ${(changeCount - successCount).toLocaleString("en")} inside` : "";
  showMessage("good", `${pastTenseVerb} ${formatCount(successCount, "item")}${entryNote}.`);
}

/** @param {TreeReport} report */
function countItems(report) {
  const { restoredCount, deletedCount } = countChanges(report);
  return restoredCount + deletedCount;
}

/**
 * Sends a request for a tree, and repeats it with its idempotency key while its outcome is unknown.
 *
 * @param {string} method
 * @param {string} url
 * @returns {Promise<TreeReport>}
 */
async function changeTree(method, url, headers = createWriteHeaders()) {
  /** @type {TreeReport | undefined} */
  let report;
  for (let attemptNumber = 1; ; attemptNumber++) {
    const isLastAttempt = attemptNumber === MAX_TREE_ATTEMPTS;
    try {
      report = /** @type {TreeReport} */ (await callApi(method, url, { headers }));
    } catch (error) {
      if (!isOutage(error) || (isLastAttempt && !report)) {
        throw report ? new PartialFailure(report) : error;
      }
    }
    if (report?.failed_count === 0) {
      return report;
    }
    if (report && (report.unknown_count === 0 || isLastAttempt)) {
      throw new PartialFailure(report);
    }
    await new Promise((resolve) => setTimeout(resolve, TREE_RETRY_DELAY_MS));
  }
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
 * Throws if the directory `to` exists, as a move within a volume does, unless the user chooses to merge `path` into it.
 *
 * @param {string} path
 * @param {string} to
 */
async function confirmMerge(path, to) {
  if ((await getNewestVersion(to))?.kind === "directory") {
    const text = "That continues an interrupted move. No file with other content is replaced.";
    const answer = lastMergeQuestion.then(() =>
      askQuestion({ title: `Merge ${path} into the existing ${to}?`, text, label: "Merge" }),
    );
    lastMergeQuestion = answer.catch(() => {});
    if ((await answer) === null) {
      throw new Error(`${to} exists`);
    }
  }
}

/**
 * Sends a move to `url`. One that enters or leaves a volume is repeated as copies and deletions.
 *
 * @param {string} url
 * @param {TreeEntry} entry
 * @param {string} to
 * @returns {Promise<number | null>} The number of moved entries, or null if `url` has found nothing to move.
 */
async function sendMove(url, { path, etag, kind }, to) {
  const body = JSON.stringify({ from: path, to, from_etag: etag });
  try {
    const reply = await callApi("POST", url, { headers: createWriteHeaders(), body });
    return reply === null ? null : [reply].flat().length;
  } catch (error) {
    if (!(error instanceof ApiError && error.problem.crosses_volumes)) {
      throw error;
    }
  }
  if (kind === "directory") {
    await confirmMerge(path, to);
  }
  showMessage("muted", `Moving ${path} to another volume. Keep this page open…`);
  /** @type {MoveReport} */
  const report = await callApi("POST", "/web/volume-moves", { body });
  if (report.failed_count > 0) {
    throw new PartialMove(report);
  }
  return report.root_count;
}

/**
 * @param {TreeEntry} entry
 * @param {string} to
 */
async function moveEntry(entry, to) {
  try {
    await sendMove("/v1/moves", entry, to);
  } catch (error) {
    throw entry.etag && hasCode(error, "precondition_required") ? new Error(`${to} exists`) : error;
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
  return runBatch(
    movedEntries,
    "Moved",
    (entry) => moveEntry(entry, joinPath(directory, entry.name)),
    ([part]) => sendMove("/web/shapefile-moves", part, joinPath(directory, part.name)),
  );
}

/** @param {TreeEntry[]} files */
async function deleteFileSet(files) {
  const lines = files.map(
    ({ path, etag }) => `${JSON.stringify({ path, base_etag: etag, size: 0, change: "delete" })}\n`,
  );
  await callApi("POST", "/v1/file-sets", { headers: createWriteHeaders(), body: lines.join("") });
  return files.length;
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
          : changeTree("DELETE", buildUrl("/v1/trees", path)).then(countItems),
      deleteFileSet,
    );
  }
}

/**
 * @param {string} path
 * @param {string} etag
 */
export async function deleteCopy(path, etag) {
  const text = "Do this when the other file has everything that you need from it.";
  if ((await askQuestion({ title: `Delete ${path} for everyone?`, text, label: "Delete" })) !== null) {
    await callApi("DELETE", buildUrl("/v1/files", path), { headers: createWriteHeaders(etag) });
    requestRefresh();
  }
}

/** @param {TreeEntry[]} entries */
export function undeleteEntries(entries) {
  return runBatch(entries, "Restored", ({ path }) => changeTree("POST", buildUrl("/v1/trees", path)).then(countItems));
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
 * Returns the etag of each part of the shapefile of `path`. A part that cannot be read has none, so no restore replaces it.
 *
 * @param {string} path
 * @param {"local" | "latest"} consistency
 * @returns {Promise<string[]>}
 */
export async function listPartEtags(path, consistency) {
  const stem = getShapefileStem(path);
  /** @type {Promise<VersionInfo>[]} */
  const lookups = (stem ? SHAPEFILE_EXTENSIONS : []).map((extension) =>
    callApi("GET", buildUrl("/v1/info", `${stem}.${extension}`, { consistency })),
  );
  return (await Promise.allSettled(lookups)).flatMap((result) => ("value" in result ? [result.value.etag] : []));
}

/**
 * Restores the version of `path` that `query` selects, with the other parts of its shapefile.
 *
 * @param {string} path
 * @param {Record<string, string | number>} query
 * @param {string[]} baseEtags The result of `listPartEtags` from before the user's decision. No other version is replaced.
 * @returns {Promise<VersionInfo[] | null>} The saved versions, or null if there is no other part and nothing is saved.
 */
export async function restoreShapefile(path, query, baseEtags) {
  const url = buildUrl("/web/shapefile-restores", path, query);
  const options = { headers: createWriteHeaders(), body: JSON.stringify(baseEtags) };
  return getShapefileStem(path) ? callApi("POST", url, options) : null;
}

/**
 * Describes the stale base that has refused a restore of `path`.
 *
 * @param {string} path
 * @param {unknown} error
 */
export function describeRefusedRestore(path, error) {
  const changedPath = (error instanceof ApiError && error.problem.current?.path) || path;
  return `Not restored: ${foldPath(changedPath) === foldPath(path) ? "" : `${changedPath}: `}${describeError(error)}.`;
}

/**
 * Shows what the restore that `query` selects would change, until the user has confirmed the changes that it would still
 * make.
 *
 * @param {string} path
 * @param {Record<string, string>} query
 * @param {{title: string, note: string}} question
 * @returns {Promise<Record<string, string> | null>} The headers of the request that makes only those changes.
 */
async function confirmRestore(path, query, { title, note }) {
  /** @type {{plan: TreeReport, headers: Record<string, string>} | null} */
  let confirmed = null;
  for (;;) {
    showMessage("muted", "Comparing with the present…");
    // A later call with this key changes only the versions that this one lists.
    const headers = createWriteHeaders();
    /** @type {TreeReport} */
    const plan = await callApi("POST", buildUrl("/v1/trees", path, { ...query, dry_run: true, store_plan: true }), {
      headers,
    });
    if (plan.changes.length === 0) {
      const text = query.member ? "Nothing is left to undo." : "Nothing has changed since then.";
      showMessage(plan.kept_count > 0 ? "warning" : "good", text + describeKeptEntries(plan));
      return null;
    }
    if (confirmed && describePlan(plan) === describePlan(confirmed.plan)) {
      showMessage("muted", "Restoring. Keep this page open…");
      return confirmed.headers;
    }
    const answer = await askQuestion({
      title,
      text: `${confirmed ? "Files have changed since the last question. " : ""}This restores ${formatCount(plan.restored_count, "item")} and deletes ${plan.deleted_count}, for everyone. ${note}The present state stays in the history.`,
      items: [...plan.kept.map((kept) => `keep ${kept.path}: ${kept.reason}`), ...listChanges(plan)],
      label: "Restore",
    });
    if (answer === null) {
      return null;
    }
    confirmed = { plan, headers };
  }
}

/** @param {TreeReport} report */
function describeKeptEntries({ kept, kept_count }) {
  const paths = kept.slice(0, MAX_REPORTED_FAILURES).map(({ path, reason }) => `${path}: ${reason}`);
  const suffix = kept_count > paths.length ? "; …" : "";
  return kept_count > 0 ? ` Kept ${formatCount(kept_count, "item")}: ${paths.join("; ")}${suffix}` : "";
}

/**
 * Performs a confirmed restore, and returns the text of its result.
 *
 * @param {string} path
 * @param {Record<string, string>} query
 * @param {Record<string, string>} headers
 */
async function runRestore(path, query, headers) {
  const describeReport = (/** @type {TreeReport} */ report) => {
    const { restoredCount, deletedCount } = countChanges(report);
    return `Restored ${formatCount(restoredCount, "item")} and deleted ${deletedCount}.`;
  };
  const report = await changeTree("POST", buildUrl("/v1/trees", path, query), headers).catch((error) => {
    throw error instanceof PartialFailure ? new Error(`${describeReport(error.report)} ${error.message}`) : error;
  });
  return describeReport(report) + describeKeptEntries(report);
}

/**
 * @param {string} path
 * @param {string} member
 * @param {string} since
 */
export async function restoreMemberChanges(path, member, since) {
  const title = `Undo the changes of ${member} in ${path || "the whole drive"} since ${formatTime(Date.parse(since) * 1e6)}?`;
  const headers = await confirmRestore(path, { member, since }, { title, note: "The work of others stays. " });
  if (headers) {
    showMessage("good", await runRestore(path, { member, since }, headers));
    requestRefresh();
  }
}

/**
 * @param {string} path
 * @param {string} at
 */
export async function restoreTree(path, at) {
  const title = `Restore ${path || "the whole drive"} to ${formatTime(Date.parse(at) * 1e6)}?`;
  const note = getShapefileStem(path) ? "The other parts of a shapefile are restored too. " : "";
  const baseEtags = await listPartEtags(path, "latest");
  const headers = await confirmRestore(path, { at }, { title, note });
  if (!headers) {
    return;
  }
  const parts = await restoreShapefile(path, { at }, baseEtags).catch((error) => {
    throw hasCode(error, "stale_version") ? new Error(describeRefusedRestore(path, error)) : error;
  });
  if (parts) {
    changeRoute({ at: "" });
    return showMessage("good", `Restored ${formatCount(parts.length, "part")} of the shapefile.`);
  }
  const text = await runRestore(path, { at }, headers);
  changeRoute({ at: "" });
  showMessage("good", text);
}

/** @param {TreeReport} plan */
function listChanges(plan) {
  return plan.changes.map((change) => `${change.action} ${change.from ? `${change.from} to ` : ""}${change.path}`);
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
