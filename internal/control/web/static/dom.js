/** Builds and updates elements. Strings always become text nodes, never markup. */

/**
 * @typedef {Record<string, string | number | boolean | undefined>} Attributes
 * @typedef {Node | string | number | false | undefined} Child
 * @typedef {(tag: string, attributes?: Attributes, ...children: (Child | Child[])[]) => Element} Builder
 */

/** @type {(namespace: string) => Builder} */
const createBuilder = (namespace) => (tag, attributes = {}, ...children) => {
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, String(value));
  }
  for (const child of children.flat()) {
    if (child !== undefined && child !== false) element.append(child instanceof Node ? child : String(child));
  }
  return element;
};

export const html = createBuilder("http://www.w3.org/1999/xhtml");
export const svg = createBuilder("http://www.w3.org/2000/svg");

/** @type {(node: Node) => string | undefined} */
const getName = (node) => (node instanceof Element ? node.getAttribute("data-name") ?? undefined : undefined);

/**
 * Returns rows in their present order while the focus or the pointer is in the section at selector.
 * @type {(selector: string, rows: Element[]) => Element[]}
 */
export function keepOrderWhileInUse(selector, rows) {
  const names = [...document.querySelectorAll(`${selector}:is(:focus-within, :hover) [data-name]`)].map(getName);
  const getRank = (/** @type {Element} */ row) => (names.includes(getName(row)) ? names.indexOf(getName(row)) : names.length);
  return rows.toSorted((left, right) => getRank(left) - getRank(right));
}

/**
 * Makes parent's children equal to expectedChildren while keeping the existing
 * elements, so that a refresh disturbs no focus, scroll position or click. An element
 * with a data-name is never reused for another name, so a focused button keeps its target.
 * @param {Node} parent
 * @param {Node[]} expectedChildren
 */
export function patchChildren(parent, expectedChildren) {
  expectedChildren.forEach((expected, index) => {
    const name = getName(expected);
    const actual = name === undefined ? parent.childNodes[index] : [...parent.childNodes].slice(index).find((child) => getName(child) === name);
    // Moving an element would take its focus, so those before it are removed.
    while (actual && parent.childNodes[index] !== actual) parent.childNodes[index].remove();
    if (!actual) {
      parent.insertBefore(expected, parent.childNodes[index] ?? null);
    } else if (actual instanceof Element && expected instanceof Element && actual.nodeName === expected.nodeName) {
      for (const name of actual.getAttributeNames()) {
        if (!expected.hasAttribute(name)) actual.removeAttribute(name);
      }
      for (const { name, value } of expected.attributes) {
        if (actual.getAttribute(name) !== value) actual.setAttribute(name, value);
      }
      patchChildren(actual, [...expected.childNodes]);
    } else if (!actual.isEqualNode(expected)) {
      actual.replaceWith(expected);
    }
  });
  while (parent.childNodes.length > expectedChildren.length) parent.lastChild?.remove();
}

/**
 * @template {HTMLElement} T
 * @param {string} selector
 * @param {new () => T} type
 * @returns {T}
 */
export function findElement(selector, type) {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`selector=${selector} matches no ${type.name}`);
  return element;
}
