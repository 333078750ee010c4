// Text and element construction. Text enters the page only as text nodes.

function formatScaled(value, units) {
  const [scale, unit] = units.findLast(([scale]) => value >= scale) ?? units[0];
  return `${Number((value / scale).toPrecision(3))}${unit}`;
}

function listPowerUnits(base, names) {
  return names.map((name, index) => [base ** index, name]);
}

export const SECOND_UNITS = [[1, " s"], [60, " min"], [3600, " h"], [86400, " d"]];

export const formatCount = (count) => formatScaled(count, listPowerUnits(1000, ["", "k", "M", "G"]));
export const formatSeconds = (seconds) => formatScaled(seconds, SECOND_UNITS);
export const formatRate = (rate) =>
  formatScaled(rate, listPowerUnits(1000, [" B/s", " kB/s", " MB/s", " GB/s", " TB/s"]));
export const formatSize = (bytes) =>
  formatScaled(bytes, listPowerUnits(1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]));
export const formatTime = (unixMs) => new Date(unixMs).toLocaleTimeString([], { hourCycle: "h23" });

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

// Keeps the elements that have not changed, and with them the user's selection.
export function renderChildren(parent, elements) {
  elements.forEach((element, index) => {
    const oldElement = parent.children[index];
    if (!oldElement) parent.append(element);
    else if (!oldElement.isEqualNode(element)) oldElement.replaceWith(element);
  });
  while (parent.children.length > elements.length) parent.lastElementChild.remove();
}

export function renderList(list, texts) {
  renderChildren(list, texts.map((text) => createElement("li", {}, text)));
}
