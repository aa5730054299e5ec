// Builds elements and formats values. Strings always become text nodes, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createBadge(tone, text) {
  return createElement('span', `badge ${tone}`, text);
}

export function createTable(headers, rows) {
  const createCell = (tag, cell, index) => {
    const element = createElement(tag, '', cell ?? '');
    element.dataset.header = headers[index];
    return element;
  };
  const createRow = (tag, cells) => createElement('tr', '', ...cells.map((cell, index) => createCell(tag, cell, index)));
  return createElement('table', '', createRow('th', headers), ...rows.map(row => createRow('td', row)));
}

/** Replaces the children of the element with `id` unless they are equal, so that a text selection survives. */
export function replaceContent(id, ...children) {
  const current = document.getElementById(id);
  const next = current.cloneNode(false);
  next.hidden = children.length === 0;
  next.append(...children);
  if (!next.isEqualNode(current)) {
    current.replaceWith(next);
  }
}

export function formatCount(value) {
  return Math.round(value).toLocaleString('en-US');
}

export function formatMillis(millis) {
  if (millis == null) {
    return 'unknown';
  }
  return millis < 1000 ? `${Number(millis.toFixed(1))} ms` : `${Number((millis / 1000).toFixed(1))} s`;
}

export function formatBytes(bytes) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

export function formatTime(epochMillis) {
  return `${new Date(epochMillis).toISOString().slice(0, 19).replace('T', ' ')} UTC`;
}
