// @ts-check
// Formatting and DOM updates. Text from the server reaches the page only as text nodes.

/** @typedef {[factor: number, suffix: string][]} Units */

/** @type {Units} */
const SECONDS = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]];
/** @type {Units} */
const BIT_RATES = [[1e9, "Gbit/s"], [1e6, "Mbit/s"], [1e3, "kbit/s"]];
/** @type {Units} */
const BYTES = [[2 ** 30, "GiB"], [2 ** 20, "MiB"], [2 ** 10, "KiB"], [1, "B"]];

/** @type {(value: number, units: Units) => Units[number]} */
const selectUnit = (value, units) => units.find(([factor]) => value >= factor) ?? units[units.length - 1];

/**
 * A duration of a minute or more has two whole units, as in "1 min 9 s".
 * @type {(value: number, units: Units) => string}
 */
function formatQuantity(value, units) {
  const unit = selectUnit(value, units);
  const [factor, suffix] = unit;
  if (units !== SECONDS || factor === 1) {
    return `${Number((value / factor).toPrecision(3))} ${suffix}`;
  }
  const [minorFactor, minorSuffix] = units[units.indexOf(unit) + 1];
  const minorCount = Math.floor(value % factor / minorFactor);
  return `${Math.floor(value / factor)} ${suffix}${minorCount ? ` ${minorCount} ${minorSuffix}` : ""}`;
}

/** @type {(count: number) => string} */
const formatCount = count => count.toLocaleString("en-US");

/** @type {(time: number) => string} */
const formatTime = time => new Date(time).toISOString().slice(11, 19);

/** @type {(timestamp: string) => string} */
const formatTimestamp = timestamp => timestamp.replace("T", " ").replace("Z", " UTC");

/** @type {(id: string) => HTMLElement} */
const getElement = id => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {<T extends Element>(element: T, attributes: Record<string, string | number>) => T} */
function setAttributes(element, attributes) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  return element;
}

/** @type {(severity: string, text: string) => HTMLElement} */
const createBadge = (severity, text) => createElement("span", `badge ${severity}`, text);

/** @type {(cellTag: string, cells: (Node | string)[]) => HTMLElement} */
const createRow = (cellTag, cells) => createElement("tr", "", ...cells.map(cell => createElement(cellTag, "", cell)));

/**
 * Changes only what differs, so that selections and the focus stay, and an alert is announced once.
 * @type {(current: Element, expected: Element) => void}
 */
function patchChildren(current, expected) {
  const children = [...expected.childNodes];
  [...current.childNodes].slice(children.length).forEach(child => child.remove());
  children.forEach((child, index) => {
    const existing = current.childNodes[index];
    if (!existing) {
      current.append(child);
    } else if (!existing.cloneNode().isEqualNode(child.cloneNode())) {
      existing.replaceWith(child);
    } else if (existing instanceof Element && child instanceof Element) {
      patchChildren(existing, child);
    }
  });
}

/** @type {(id: string, ...children: (Node | string)[]) => void} */
const setChildren = (id, ...children) => patchChildren(getElement(id), createElement("div", "", ...children));
