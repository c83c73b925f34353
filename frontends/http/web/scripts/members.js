/** The view of members, with an admin's changes of role and expiry, and removals. */

/** @import { MemberInfo, RemovalRequest } from "#schemas" */
import { callApi, hasCode } from "#scripts/api.js";
import { createBadge, createElement, filterItems, getElement, renderList } from "#scripts/dom.js";
import { compareNames, describeError, formatTime } from "#scripts/format.js";
import { isAdmin, members, refreshIdentity } from "#scripts/identity.js";
import { askQuestion, createLabelledButton, reportErrors, showMessage } from "#scripts/messages.js";
import { validateName } from "#scripts/paths.js";
import { createLink, requestRefresh } from "#scripts/routes.js";

const ROLES = ["reader", "writer", "admin"];
const MAX_EXPIRY_DAYS = 3650;

export function renderMembers() {
  const matches = filterItems(members, "member-filter", ({ name, role, peers }) => [name, role, ...peers].join(" "));
  const rows = matches
    .sort((left, right) => compareNames(left.name, right.name))
    .map((member) => ({ ...member, isEditable: isAdmin() }));
  renderList("member-rows", rows, renderMember, (row) => row.name);
}

/** @param {MemberInfo & {isEditable: boolean}} member */
function renderMember({ name, role, peers, guest, expires_ns, isEditable }) {
  /** @type {(label: string, ariaLabel: string, request: Partial<RemovalRequest>) => HTMLElement | string} */
  const createRemovalButton = (label, ariaLabel, request) =>
    isEditable ? createLabelledButton(label, ariaLabel, () => removeAccess(ariaLabel, request)) : "";
  const badges = [guest && "guest", expires_ns && `until ${formatTime(expires_ns)}`].flatMap((text) =>
    text ? [" ", createBadge("warning", text)] : [],
  );
  const expiryButton =
    isEditable && role !== "admin"
      ? createLabelledButton("Expiry", `Set the expiry of ${name}`, () => changeExpiry(name))
      : "";
  const peerBadges = peers.map((peer) =>
    createElement("span", "badge muted", peer, createRemovalButton("×", `Remove peer ${peer}`, { peers: [peer] })),
  );
  return createElement(
    "tr",
    "",
    createElement("td", "name", createLink(name, { view: "changes", member: name }), ...badges),
    createElement("td", "", isEditable ? createRoleSelector(name, role) : role),
    createElement("td", "name", ...peerBadges),
    createElement(
      "td",
      "actions",
      expiryButton,
      createRemovalButton("Remove", `Remove member ${name}`, { members: [name] }),
    ),
  );
}

/**
 * @param {string} name
 * @param {string} currentRole
 */
function createRoleSelector(name, currentRole) {
  const selector = createElement("select", "", ...ROLES.map((role) => new Option(role)));
  const changeRole = async () => {
    const role = selector.value;
    selector.value = currentRole;
    if ((await askQuestion({ title: `Give ${name} the role ${role}?`, label: "Change role" })) !== null) {
      const url = `/v1/members/${encodeURIComponent(validateName(name))}/role`;
      await changeAccess("PUT", url, { role }, `${name} now has the role ${role}.`);
    }
  };
  return Object.assign(selector, {
    value: currentRole,
    ariaLabel: `Role of ${name}`,
    onchange: () => reportErrors(changeRole),
  });
}

/** @param {string} name */
async function changeExpiry(name) {
  const text = 'Enter the number of days from now, or "never".';
  const answer = await askQuestion({
    title: `When does the membership of ${name} end?`,
    text,
    label: "Set expiry",
    value: "30",
  });
  if (answer !== null) {
    const dayCount = answer.trim().toLowerCase() === "never" ? null : Number(answer);
    if (dayCount !== null && !(dayCount > 0 && dayCount <= MAX_EXPIRY_DAYS)) {
      throw new Error(`"${answer}" is neither "never" nor a number of days up to ${MAX_EXPIRY_DAYS}.`);
    }
    const expires_ns = dayCount && Math.round(Date.now() + dayCount * 86_400_000) * 1e6;
    const resultText = `The membership of ${name} ${expires_ns ? `ends on ${formatTime(expires_ns)}` : "does not end"}.`;
    await changeAccess(
      "PUT",
      `/v1/members/${encodeURIComponent(validateName(name))}/expiry`,
      { expires_ns },
      resultText,
    );
  }
}

/**
 * @param {string} title
 * @param {Partial<RemovalRequest>} request
 */
async function removeAccess(title, request) {
  const text =
    "These peers lose access at once, and cannot read anything that is saved later. Coming back takes a new invitation.";
  const items =
    request.peers ?? members.filter(({ name }) => request.members?.includes(name)).flatMap(({ peers }) => peers);
  if ((await askQuestion({ title: `${title}?`, text, items, label: "Remove" })) !== null) {
    const sendRemoval = (force = false) =>
      changeAccess(
        "POST",
        "/v1/removals",
        { ...request, force },
        "The removal is complete, and the drive has a new key.",
      );
    await sendRemoval().catch(async (error) => {
      if (!hasCode(error, "invalid_request") || !request.members) {
        throw error;
      }
      const question = { title: `${title} by force?`, text: describeError(error), label: "Remove by force" };
      return (await askQuestion(question)) === null || sendRemoval(true);
    });
  }
}

/**
 * Sends an admin's change, and shows its result.
 *
 * @param {string} method
 * @param {string} url
 * @param {object | undefined} request
 * @param {string} resultText
 */
export async function changeAccess(method, url, request, resultText) {
  showMessage("muted", "Applying the change. One that takes access away needs about 10 seconds…");
  await callApi(method, url, { body: JSON.stringify(request) });
  await refreshIdentity();
  renderMembers();
  requestRefresh();
  showMessage("good", resultText);
}

/** Connects the view's controls. */
export function initializeMembers() {
  getElement("member-filter").oninput = renderMembers;
}
