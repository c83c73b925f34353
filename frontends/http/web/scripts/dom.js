/** Building elements. Text from the drive is only ever inserted as text nodes, never parsed as HTML. */

const UNSAFE_CHARACTERS = /[\p{Control}\p{Bidi_Control}]/gu;

/** @type {WeakMap<Element, Map<unknown, {state: string, element: HTMLElement}>>} */
const renderedItems = new WeakMap();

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
 * @param {string} className
 * @param {string} text
 * @param {string} title
 */
export function createBadge(className, text, title = "") {
  return Object.assign(createElement("span", `badge ${className}`, text), { title });
}

/**
 * Changes an element only if its text differs, so that a refresh keeps a selection and repeats no announcement.
 *
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const safeText = text.replace(UNSAFE_CHARACTERS, "\ufffd");
  if (getElement(id).textContent !== safeText) {
    getElement(id).textContent = safeText;
  }
}

/**
 * Shows `items` in a container. An unchanged item keeps its element, and a changed one keeps the keyboard focus.
 *
 * @template Item
 * @param {string} containerId
 * @param {Item[]} items
 * @param {(item: Item) => HTMLElement} renderItem
 * @param {(item: Item, index: number) => unknown} getKey Identifies an item across its changes.
 */
export function renderList(containerId, items, renderItem, getKey = (_, index) => index) {
  const container = getElement(containerId);
  const oldItems = renderedItems.get(container) ?? new Map();
  const newItems = new Map();
  const focusedElement = document.activeElement;
  const focusedKey = [...oldItems].find(([, { element }]) => element.contains(focusedElement))?.[0];
  for (const [index, item] of items.entries()) {
    const [key, state] = [getKey(item, index), JSON.stringify(item)];
    newItems.set(key, oldItems.get(key)?.state === state ? oldItems.get(key) : { state, element: renderItem(item) });
  }
  for (const [key, item] of oldItems) {
    if (newItems.get(key) !== item) {
      item.element.remove();
    }
  }
  let nextElement = container.firstChild;
  for (const { element } of newItems.values()) {
    if (element === nextElement) {
      nextElement = element.nextSibling;
    } else {
      container.insertBefore(element, nextElement);
    }
  }
  renderedItems.set(container, newItems);
  if (focusedElement && focusedElement !== document.activeElement) {
    const candidates = [...(newItems.get(focusedKey)?.element.querySelectorAll(focusedElement.tagName) ?? [])];
    candidates.find((element) => element.textContent === focusedElement.textContent)?.focus({ preventScroll: true });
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
