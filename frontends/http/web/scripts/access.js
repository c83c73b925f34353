/** The view of volumes and groups, with an admin's changes of both. */

/** @import { AccessEntry, GroupInfo, GroupList, VolumeInfo, VolumeList } from "#schemas" */
import { callApi } from "#scripts/api.js";
import { createBadge, createElement, getElement, renderList } from "#scripts/dom.js";
import { compareNames, formatSize, parseSize } from "#scripts/format.js";
import { isAdmin, members, status } from "#scripts/identity.js";
import { changeAccess } from "#scripts/members.js";
import { askQuestion, connectForm, createLabelledButton } from "#scripts/messages.js";
import { validateName } from "#scripts/paths.js";
import { createLink } from "#scripts/routes.js";
import { describeUsage } from "#scripts/volumes.js";

/** A listing makes a server ask the quorums for the usage, so it is repeated rarely unless the roster changes. */
const LISTING_LIFETIME_MS = 30_000;

/** @type {{version?: number, time: number}} */
let lastListing = { time: 0 };

/**
 * @param {AbortSignal} signal
 * @param {boolean} isPeriodic
 */
export async function refreshAccess(signal, isPeriodic) {
  const listing = { version: status?.roster_version, time: performance.now() };
  getElement("new-volume").hidden = getElement("new-group-member").hidden = !isAdmin();
  if (isPeriodic && listing.version === lastListing.version && listing.time < lastListing.time + LISTING_LIFETIME_MS) {
    return;
  }
  const sites = ["", ...(status?.sites ?? []).map(({ name }) => name)];
  renderList("new-volume-home", sites, (site) => new Option(site ? `Home at ${site}` : "No home", site));
  /** @type {[VolumeList, GroupList]} */
  const [{ volumes }, { groups }] = await Promise.all([
    callApi("GET", "/v1/volumes", { signal }),
    callApi("GET", "/v1/groups", { signal }),
  ]);
  lastListing = listing;
  /** @type {<Row extends {name: string}>(rows: Row[]) => (Row & {isEditable: boolean})[]} */
  const prepareRows = (rows) =>
    rows.sort((left, right) => compareNames(left.name, right.name)).map((row) => ({ ...row, isEditable: isAdmin() }));
  renderList("volume-rows", prepareRows(volumes), renderVolume, (row) => row.name);
  renderList("group-rows", prepareRows(groups), renderGroup, (row) => row.name);
  renderList(
    "principal-names",
    [...groups, ...members].map(({ name }) => name),
    (name) => new Option(name),
  );
}

/** @param {string[]} names The segments after `/v1`. */
function buildRoute(...names) {
  return `/v1/${names.map(validateName).map(encodeURIComponent).join("/")}`;
}

/**
 * Returns a button that asks `title`, and then sends a change without further input.
 *
 * @param {string} label
 * @param {string} title
 * @param {string} text
 * @param {Parameters<typeof changeAccess>} change
 */
function createChangeButton(label, title, text, ...change) {
  return createLabelledButton(label, title, async () => {
    if ((await askQuestion({ title: `${title}?`, text, label: "Confirm" })) !== null) {
      await changeAccess(...change);
    }
  });
}

/** @param {VolumeInfo & {isEditable: boolean}} volume */
function renderVolume(volume) {
  const { name, home, read_only, access, trusted_sites = [], isEditable } = volume;
  const notes = [home && `home at ${home}`, read_only && "read-only", ...trusted_sites.map((site) => `trusts ${site}`)];
  const badges = notes.flatMap((text) => (text ? [" ", createBadge("muted", text)] : []));
  /** @param {AccessEntry} entry */
  const renderEntry = ({ principal, level }) => {
    const title = `Take ${principal} off the list of ${name}`;
    const text = "Whoever has no other entry loses access, and cannot read anything that is saved later.";
    const url = buildRoute("volumes", name, "access", principal);
    const button = isEditable
      ? createChangeButton("×", title, text, "DELETE", url, undefined, `${principal} is off the list of ${name}.`)
      : "";
    return createElement("span", "badge muted", `${principal}: ${level}`, button);
  };
  const entries = !access ? ["All members"] : access.length > 0 ? access.map(renderEntry) : ["Nobody"];
  return createElement(
    "tr",
    "",
    createElement("td", "name", createLink(name, { path: name }), ...badges),
    createElement("td", "", describeUsage(volume)),
    createElement("td", "name", ...entries),
    createElement("td", "actions", ...(isEditable ? listVolumeActions(volume) : [])),
  );
}

/** @param {VolumeInfo} volume */
function listVolumeActions(volume) {
  const { name, read_only, access } = volume;
  const [url, state] = [buildRoute("volumes", name), read_only ? "writable" : "read-only"];
  const stateText = read_only ? "" : "Nobody can save or delete in it. Edits in progress stay on their machines.";
  const deletionText = "It must be empty, and its name stays reserved.";
  return [
    ...(access ? ["read", "write"] : []).map((level) =>
      createLabelledButton(`Grant ${level}`, `Grant ${level} access to ${name}`, () => grantAccess(name, level)),
    ),
    createLabelledButton("Quota", `Set the quota of ${name}`, () => changeQuota(volume)),
    createChangeButton(
      `Make ${state}`,
      `Make ${name} ${state}`,
      stateText,
      "PATCH",
      url,
      { read_only: !read_only },
      `${name} is ${state} now.`,
    ),
    createChangeButton(
      "Delete",
      `Delete the volume ${name}`,
      deletionText,
      "DELETE",
      url,
      undefined,
      `${name} is deleted.`,
    ),
  ];
}

/**
 * @param {string} name
 * @param {string} level
 */
async function grantAccess(name, level) {
  const text = 'Enter a member, a group or "everyone", which excludes guests.';
  const answer = await askQuestion({ title: `Who may ${level} in ${name}?`, text, label: "Grant", value: "" });
  if (answer !== null) {
    const url = buildRoute("volumes", name, "access", answer.trim());
    await changeAccess("PUT", url, { level }, `${answer.trim()} may ${level} in ${name} now.`);
  }
}

/** @param {VolumeInfo} volume */
async function changeQuota({ name, quota_bytes }) {
  const text = 'Enter a size such as "500 GB", or "none".';
  const value = typeof quota_bytes === "number" ? formatSize(quota_bytes) : "none";
  const answer = await askQuestion({ title: `What is the quota of ${name}?`, text, label: "Set quota", value });
  if (answer !== null && answer !== value) {
    const byteCount = answer.trim().toLowerCase() === "none" ? null : parseSize(answer);
    const resultText = `${name} has ${byteCount === null ? "no quota" : `a quota of ${formatSize(byteCount)}`} now.`;
    await changeAccess("PATCH", buildRoute("volumes", name), { quota_bytes: byteCount }, resultText);
  }
}

/** @param {GroupInfo & {isEditable: boolean}} group */
function renderGroup({ name, members, isEditable }) {
  const badges = members.map((member) => {
    const [title, url] = [`Take ${member} out of ${name}`, buildRoute("groups", name, "members", member)];
    const text = "The member loses the access that only this group gives.";
    const button = isEditable
      ? createChangeButton("×", title, text, "DELETE", url, undefined, `${member} has left ${name}.`)
      : "";
    return createElement("span", "badge muted", member, button);
  });
  return createElement("tr", "", createElement("td", "name", name), createElement("td", "name", ...badges));
}

/** @param {string} id */
function getInputText(id) {
  return getElement(id, HTMLInputElement).value.trim();
}

async function createVolume() {
  const [name, principal] = [getInputText("new-volume-name"), getInputText("new-volume-writer")];
  const home = getElement("new-volume-home", HTMLSelectElement).value || null;
  const access = principal ? [{ principal, level: "write" }] : null;
  await changeAccess("POST", "/v1/volumes", { name, home, access }, `The volume ${name} is created.`);
  getElement("new-volume", HTMLFormElement).reset();
}

async function addGroupMember() {
  const [group, member] = [getInputText("group-name"), getInputText("group-member")];
  await changeAccess("PUT", buildRoute("groups", group, "members", member), undefined, `${member} is in ${group} now.`);
  getElement("group-member", HTMLInputElement).value = "";
}

/** Connects the view's forms. */
export function initializeAccess() {
  connectForm("new-volume", createVolume);
  connectForm("new-group-member", addGroupMember);
}
