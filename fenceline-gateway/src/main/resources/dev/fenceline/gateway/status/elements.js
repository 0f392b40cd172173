/** @typedef {Node | string} Content */

/**
 * Strings become text nodes, so names from the cluster are never parsed as markup.
 * @param {string} tag
 * @param {string} className
 * @param {...Content} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Replaces an element's children, and keeps the focus on the child with the same `data-key`.
 * @param {string} id
 * @param {...Content} children
 */
export function setContent(id, ...children) {
  const element = getElement(id);
  const focused = document.activeElement;
  const key = element.contains(focused) ? focused?.getAttribute("data-key") : null;
  element.replaceChildren(...children);
  if (key) {
    /** @type {HTMLElement | null} */ (
      element.querySelector(`[data-key="${CSS.escape(key)}"]`)
    )?.focus();
  }
}

/**
 * @param {number | null} value
 * @param {number} fractionDigits
 * @returns {string}
 */
export function formatNumber(value, fractionDigits = 0) {
  return value === null
    ? "–"
    : value.toLocaleString("en-US", {
        minimumFractionDigits: fractionDigits,
        maximumFractionDigits: fractionDigits,
      });
}

/**
 * @template Row
 * @typedef {{title: string, isNumber?: boolean, getContent: (row: Row) => Content}} Column
 */

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 * @param {string} emptyText
 * @returns {HTMLElement}
 */
export function createTable(rows, columns, emptyText) {
  if (rows.length === 0) {
    return createElement("p", "muted", emptyText);
  }
  /** @type {(tag: string, getContent: (column: Column<Row>) => Content) => HTMLElement} */
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      "",
      ...columns.map((column) =>
        createElement(tag, column.isNumber ? "number" : "", getContent(column)),
      ),
    );
  return createElement(
    "table",
    "",
    createElement(
      "thead",
      "",
      createRow("th", (column) => column.title),
    ),
    createElement(
      "tbody",
      "",
      ...rows.map((row) => createRow("td", (column) => column.getContent(row))),
    ),
  );
}
