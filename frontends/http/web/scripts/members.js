/** The view of members, with an admin's invitations, changes of role and removals. */

/** @import { Invitation, MemberInfo, RemovalRequest } from "#schemas" */
import { callApi, hasCode } from "#scripts/api.js";
import { createElement, filterItems, getElement, renderList, setText } from "#scripts/dom.js";
import { compareNames, describeError } from "#scripts/format.js";
import { isAdmin, members, refreshIdentity } from "#scripts/identity.js";
import { askQuestion, createButton, reportErrors, showMessage } from "#scripts/messages.js";
import { validateName } from "#scripts/paths.js";
import { createLink } from "#scripts/routes.js";

const ROLES = ["reader", "writer", "admin"];
const TICKET_LIFETIME_HOURS = 24;

export function renderMembers() {
  getElement("invitation").hidden = !isAdmin();
  const matches = filterItems(members, "member-filter", ({ name, role, peers }) => [name, role, ...peers].join(" "));
  const rows = matches
    .sort((left, right) => compareNames(left.name, right.name))
    .map((member) => ({ ...member, isEditable: isAdmin() }));
  renderList("member-rows", rows, renderMember, (row) => row.name);
}

/** @param {MemberInfo & {isEditable: boolean}} member */
function renderMember({ name, role, peers, isEditable }) {
  /** @type {(label: string, ariaLabel: string, request: Partial<RemovalRequest>) => HTMLElement | string} */
  const createRemovalButton = (label, ariaLabel, request) =>
    isEditable
      ? Object.assign(
          createButton(label, () => removeAccess(ariaLabel, request)),
          { ariaLabel, title: ariaLabel },
        )
      : "";
  const peerBadges = peers.map((peer) =>
    createElement("span", "badge muted", peer, createRemovalButton("×", `Remove peer ${peer}`, { peers: [peer] })),
  );
  return createElement(
    "tr",
    "",
    createElement("td", "name", createLink(name, { view: "changes", member: name })),
    createElement("td", "", isEditable ? createRoleSelector(name, role) : role),
    createElement("td", "name", ...peerBadges),
    createElement("td", "actions", createRemovalButton("Remove", `Remove member ${name}`, { members: [name] })),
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
 * @param {string} method
 * @param {string} url
 * @param {object} request
 * @param {string} resultText
 */
async function changeAccess(method, url, request, resultText) {
  showMessage("muted", "Changing access. A new drive key takes about 10 seconds…");
  await callApi(method, url, { body: JSON.stringify(request) });
  await refreshIdentity();
  renderMembers();
  showMessage("good", resultText);
}

async function createInvitation() {
  const member = getElement("invited-member", HTMLInputElement).value.trim();
  const kind = getElement("invited-kind", HTMLSelectElement).value;
  const role = members.find(({ name }) => name === member)?.role ?? getElement("invited-role", HTMLSelectElement).value;
  const body = JSON.stringify({ member, role, kind, max_uses: 1, ttl_seconds: TICKET_LIFETIME_HOURS * 3600 });
  getElement("ticket-notice").hidden = true;
  /** @type {Invitation} */
  const { ticket } = await callApi("POST", "/v1/invitations", { body });
  setText(
    "ticket-text",
    `This secret command admits one ${kind} of ${member} (${role}) within ${TICKET_LIFETIME_HOURS} hours. Run it there, with the name of its site:`,
  );
  setText("ticket", `meshdrive join ${ticket} --site SITE`);
  getElement("ticket-notice").hidden = false;
}

/** Connects the view's controls. */
export function initializeMembers() {
  getElement("member-filter").oninput = renderMembers;
  getElement("invitation").onsubmit = (event) => {
    event.preventDefault();
    void reportErrors(createInvitation);
  };
}
