/** Messages that stay in view, questions, and buttons that report their outcome. */

import { createElement, getElement, renderList, setText } from "#scripts/dom.js";
import { describeError } from "#scripts/format.js";

/**
 * @param {"muted" | "good" | "warning" | "bad"} className
 * @param {string} text
 */
export function showMessage(className, text) {
  // A modal dialog covers everything outside it.
  ([...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body).append(getElement("messages"));
  Object.assign(getElement("action-message"), { className: `notice toolbar ${className}`, hidden: false });
  setText("action-text", text);
}

export function hideMessage() {
  getElement("action-message").hidden = true;
}

/**
 * Runs `action`, and shows its error.
 *
 * @param {() => unknown} action
 */
export async function reportErrors(action) {
  hideMessage();
  try {
    await action();
  } catch (error) {
    showMessage("bad", describeError(error));
  }
}

/**
 * Makes `button` run `action`, once at a time. It is not disabled meanwhile, since that would take its focus.
 *
 * @param {HTMLElement} button
 * @param {() => unknown} action
 */
export function connectButton(button, action) {
  button.onclick = async (event) => {
    // The second click of a double click can hit a button that the first has put under the pointer.
    if (button.ariaDisabled !== "true" && event.detail <= 1) {
      button.ariaDisabled = "true";
      await reportErrors(action);
      button.ariaDisabled = null;
    }
  };
  return button;
}

/**
 * @param {string} label
 * @param {() => unknown} action
 */
export function createButton(label, action) {
  return connectButton(createElement("button", "", label), action);
}

/**
 * Like `createButton`, with a longer name for tooltips and screen readers.
 *
 * @param {string} label
 * @param {string} ariaLabel
 * @param {() => unknown} action
 */
export function createLabelledButton(label, ariaLabel, action) {
  return Object.assign(createButton(label, action), { ariaLabel, title: ariaLabel });
}

/**
 * Makes the form with `id` run `action`, and show its error.
 *
 * @param {string} id
 * @param {() => unknown} action
 */
export function connectForm(id, action) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    void reportErrors(action);
  };
}

/**
 * Shows a dialog, with a text field if there is a `value`. Returns that field's text, or null after "Cancel".
 *
 * @param {{title: string, label: string, text?: string, items?: string[], value?: string}} question
 * @returns {Promise<string | null>}
 */
export function askQuestion({ title, label, text = "", items = [], value }) {
  const dialog = getElement("question", HTMLDialogElement);
  const input = getElement("answer", HTMLInputElement);
  if (dialog.open) {
    throw new Error(`Answer the open question first, and then repeat this: ${title}`);
  }
  setText("question-title", title);
  setText("question-text", text);
  setText("accept", label);
  renderList("question-items", items, (item) => createElement("li", "", item));
  Object.assign(input, { value: value ?? "", hidden: value === undefined, disabled: value === undefined });
  hideMessage();
  dialog.returnValue = "";
  dialog.showModal();
  input.setSelectionRange(0, input.value.replace(/(?<=.)\.[^.]*$/, "").length);
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue === "accept" ? input.value : null);
  });
}

export function initializeMessages() {
  getElement("dismiss").onclick = hideMessage;
  getElement("decline").onclick = () => getElement("question", HTMLDialogElement).close();
  document.addEventListener("close", () => document.body.append(getElement("messages")), { capture: true });
}
