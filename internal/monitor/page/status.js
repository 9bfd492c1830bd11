// @ts-check
// Replaces the content of the page with a current one, while the page is visible.
"use strict";

const refreshIntervalMs = 2000;
const requestTimeoutMs = 10000;

/** @returns {Promise<HTMLElement>} the main element of a current page */
async function fetchContent() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMs) });
  const text = await response.text();
  const content = response.ok ? new DOMParser().parseFromString(text, "text/html").querySelector("main") : null;
  if (content === null) {
    throw new Error(text.trim());
  }
  return content;
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const warning = /** @type {HTMLElement} */ (document.getElementById("stale"));
  // A refresh would clear the text that the viewer is copying.
  if (!document.hidden && getSelection()?.isCollapsed !== false) {
    try {
      const content = await fetchContent();
      document.querySelector("main")?.replaceWith(content);
      warning.hidden = true;
    } catch (error) {
      warning.textContent = `This page is outdated, because the node has not answered: ${error instanceof Error ? error.message : error}`;
      warning.hidden = false;
    }
  }
  setTimeout(refreshPage, refreshIntervalMs);
}

setTimeout(refreshPage, refreshIntervalMs);
