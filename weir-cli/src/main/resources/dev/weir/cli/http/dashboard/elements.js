// Builds and formats DOM nodes. Text from the cluster enters the page only here, as text nodes.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

export function createPlaceholder(text) {
  return createElement('p', {class: 'empty'}, text);
}

export function createBadge(text) {
  return createElement('span', {class: `badge ${text}`}, text);
}

export function createTable(headings, rows) {
  if (rows.length === 0) return createPlaceholder('None.');
  const createRow = (tag, cells) => createElement('tr', {}, ...cells.map(cell => createElement(tag, {}, cell)));
  return createElement('table', {}, createRow('th', headings), ...rows.map(row => createRow('td', row)));
}

export function formatCount(count) {
  return Math.round(count).toLocaleString('en-US');
}

/** A negative duration stands for one that has not ended. */
export function formatMillis(millis) {
  if (millis < 0) return '–';
  if (millis >= 7_200_000) return `${Number((millis / 3_600_000).toFixed(1))} h`;
  if (millis >= 600_000) return `${Number((millis / 60_000).toFixed(1))} min`;
  return millis < 1000 ? `${Math.round(millis)} ms` : `${Number((millis / 1000).toFixed(1))} s`;
}

export function formatBytes(byteCount) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];
  const index = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${Number((byteCount / 1024 ** index).toFixed(1))} ${units[index]}`;
}

export function formatClock(epochMillis) {
  return new Date(epochMillis).toLocaleTimeString('en-GB');
}

/** Returns the date and time in the browser's time zone, with that zone's offset. */
export function formatDateTime(epochMillis) {
  return new Date(epochMillis).toLocaleString('sv-SE', {timeZoneName: 'longOffset'}).replace('−', '-').replace('GMT', 'UTC');
}
