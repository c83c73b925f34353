/** Building elements. Text from the drive is only ever inserted as text nodes, never parsed as HTML. */

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const UNSAFE_CHARACTERS = /[\p{Control}\p{Bidi_Control}]/gu;

/** @type {WeakMap<Element, string>} */
const renderedStates = new WeakMap();

/**
 * @template {HTMLElement} [Element=HTMLElement]
 * @param {string} id
 * @param {new () => Element} [type]
 * @returns {Element}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof (type ?? HTMLElement))) {
    throw new TypeError(`The page has no element #${id} of the expected type.`);
  }
  return /** @type {Element} */ (element);
}

/**
 * Creates an element. Control characters in its text become visible, so that a name cannot disguise its extension.
 *
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(
    ...children.map((child) => (child instanceof Node ? child : child.replace(UNSAFE_CHARACTERS, "\ufffd"))),
  );
  return element;
}

/**
 * Runs `action`, and shows its error or hides the previous one.
 *
 * @param {() => Promise<unknown>} action
 * @param {string} errorElementId
 */
export async function reportErrors(action, errorElementId = "action-error") {
  const errorElement = getElement(errorElementId);
  try {
    await action();
    errorElement.hidden = true;
  } catch (error) {
    errorElement.textContent = describeError(error);
    errorElement.hidden = false;
  }
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Creates a button that is disabled while its action runs.
 *
 * @param {string} label
 * @param {() => Promise<unknown>} action
 * @param {string} [errorElementId]
 * @returns {HTMLButtonElement}
 */
export function createButton(label, action, errorElementId) {
  const button = createElement("button", "", label);
  button.onclick = async () => {
    button.disabled = true;
    await reportErrors(action, errorElementId);
    button.disabled = false;
  };
  return button;
}

/**
 * Shows `items` in a container. Unchanged items are left alone, so that a refresh keeps the focus and the selection.
 *
 * @template Item
 * @param {string} containerId
 * @param {Item[]} items
 * @param {(item: Item) => Node} renderItem
 */
export function renderList(containerId, items, renderItem) {
  const container = getElement(containerId);
  const state = JSON.stringify(items);
  if (renderedStates.get(container) !== state) {
    renderedStates.set(container, state);
    container.replaceChildren(...items.map(renderItem));
  }
}

/**
 * Returns the items whose text contains what is typed in a search field, in any letter case.
 *
 * @template Item
 * @param {Item[]} items
 * @param {string} inputId
 * @param {(item: Item) => string} getText
 * @returns {Item[]}
 */
export function filterItems(items, inputId, getText) {
  const query = getElement(inputId, HTMLInputElement).value.trim().normalize().toLowerCase();
  return items.filter((item) => getText(item).normalize().toLowerCase().includes(query));
}

/** Asks for a refresh before the next periodic one. */
export function requestRefresh() {
  window.dispatchEvent(new Event("refresh"));
}

/**
 * @param {number} byteCount
 * @returns {string}
 */
export function formatSize(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), SIZE_UNITS.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${SIZE_UNITS[exponent]}`;
}

/**
 * @param {number} nanoseconds Since 1970.
 * @returns {string}
 */
export function formatTime(nanoseconds) {
  return TIME_FORMAT.format(nanoseconds / 1e6);
}

/** Orders "line-2" before "line-10". */
export const compareNames = new Intl.Collator(undefined, { numeric: true }).compare;
