/** An admin's new and open invitations. */

/** @import { Invitation, TicketInfo, TicketList } from "#schemas" */
import { callApi } from "#scripts/api.js";
import { createElement, getElement, renderList, setText } from "#scripts/dom.js";
import { formatCount, formatTime } from "#scripts/format.js";
import { isAdmin, members, status } from "#scripts/identity.js";
import { changeAccess } from "#scripts/members.js";
import { askQuestion, connectForm, createLabelledButton } from "#scripts/messages.js";
import { requestRefresh } from "#scripts/routes.js";

const TICKET_LIFETIME_HOURS = 24;

/** @type {number | undefined} The roster version at the last listing, which asks a quorum. */
let listedVersion;

/**
 * @param {AbortSignal} signal
 * @param {boolean} isPeriodic
 */
export async function refreshInvitations(signal, isPeriodic) {
  const version = status?.roster_version;
  getElement("invitation").hidden = !isAdmin();
  if (!isPeriodic || version !== listedVersion) {
    /** @type {TicketList} */
    const { tickets } = isAdmin() ? await callApi("GET", "/v1/tickets", { signal }) : { tickets: [] };
    listedVersion = version;
    getElement("ticket-panel").hidden = tickets.length === 0;
    renderList("ticket-rows", tickets, renderTicket, (ticket) => ticket.id);
  }
}

/** @param {TicketInfo} ticket */
function renderTicket({ id, member, role, kind, remaining_uses, expires_ns }) {
  const title = `Revoke the invitation of ${member}`;
  const revokeTicket = async () => {
    const text = "No further peer can join with it. Peers that have joined stay.";
    if ((await askQuestion({ title: `${title}?`, text, label: "Revoke" })) !== null) {
      await changeAccess("DELETE", `/v1/tickets/${encodeURIComponent(id)}`, undefined, "The invitation is revoked.");
      getElement("ticket-notice").hidden = true;
    }
  };
  return createElement(
    "tr",
    "",
    createElement("td", "name", member),
    createElement("td", "", `${formatCount(remaining_uses, kind)}, as ${role}`),
    createElement("td", "", formatTime(expires_ns)),
    createElement("td", "actions", createLabelledButton("Revoke", title, revokeTicket)),
  );
}

async function createInvitation() {
  const member = getElement("invited-member", HTMLInputElement).value.trim();
  const kind = getElement("invited-kind", HTMLSelectElement).value;
  const existing = members.find(({ name }) => name === member);
  const role = existing?.role ?? getElement("invited-role", HTMLSelectElement).value;
  const guest = getElement("invited-guest", HTMLInputElement).checked || Boolean(existing?.guest);
  const member_ttl_seconds = getElement("invited-days", HTMLInputElement).valueAsNumber * 86_400 || null;
  const terms = {
    member,
    role,
    kind,
    guest,
    member_ttl_seconds,
    max_uses: 1,
    ttl_seconds: TICKET_LIFETIME_HOURS * 3600,
  };
  getElement("ticket-notice").hidden = true;
  /** @type {Invitation} */
  const { ticket } = await callApi("POST", "/v1/invitations", { body: JSON.stringify(terms) });
  setText(
    "ticket-text",
    `This secret command admits one ${kind} of ${member} (${guest ? "guest, " : ""}${role}) within ${TICKET_LIFETIME_HOURS} hours. Run it there, with the name of its site:`,
  );
  setText("ticket", `meshdrive join ${ticket} --site SITE`);
  getElement("ticket-notice").hidden = false;
  requestRefresh();
}

/** Connects the form. */
export function initializeInvitations() {
  connectForm("invitation", createInvitation);
}
