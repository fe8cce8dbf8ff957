// Fetches the page again every few seconds while it is in view, and swaps in the parts that changed.
// The verdict is withdrawn, in the page and in its title, whenever it may be out of date.
"use strict";

const pauseMs = 5000;
const timeoutMs = 15000;
// A new page can take seconds if nodes are silent, so a cheaper question shows sooner that the gateway is gone.
const probeGapMs = 1000;
const probeTimeoutMs = 1500;
// A page that is this old is overdue, whatever the cause.
const overdueMs = pauseMs + 3000;
const parts = "main > [id], .row > [id]";
const trouble = document.getElementById("trouble");
let shownAt = Date.now();
let refreshing = false;

function show(fresh) {
  document.title = fresh.title;
  for (const open of document.querySelectorAll("details[open]")) {
    fresh.getElementById(open.id)?.setAttribute("open", "");
  }
  for (const part of fresh.querySelectorAll(parts)) {
    const old = document.getElementById(part.id);
    const beingCopied = part.id !== "health" && !getSelection().isCollapsed && getSelection().containsNode(old, true);
    if (!old.isEqualNode(part) && !beingCopied) old.replaceWith(part);
  }
  shownAt = Date.now();
  trouble.hidden = true;
}

function doubt(why) {
  const heading = document.createElement("h2");
  heading.textContent = "Unknown";
  const health = document.getElementById("health");
  health.className = "card warn";
  health.replaceChildren(heading);
  document.title = "Unknown · Quorate";
  trouble.textContent = `This is out of date: ${why.trim().slice(0, 200)}.`;
  trouble.hidden = false;
}

// The address is not taken from location.href, which fetch refuses if it holds the token.
async function get(path, limitMs) {
  const answer = await fetch(location.origin + path, { signal: AbortSignal.timeout(limitMs), cache: "no-store" });
  const text = await answer.text();
  if (!answer.ok) throw new Error(text);
  return text;
}

async function refresh() {
  if (refreshing || document.hidden) return;
  refreshing = true;
  try {
    const text = await get(location.pathname, timeoutMs);
    if (!document.hidden) show(new DOMParser().parseFromString(text, "text/html"));
  } catch (error) {
    doubt(`the gateway gave no new page (${error.message})`);
  }
  refreshing = false;
}

async function probe() {
  if (document.hidden) return;
  if (trouble.hidden && Date.now() - shownAt > overdueMs) doubt("a new page is overdue");
  await get(location.pathname + "healthz", probeTimeoutMs).catch(() => doubt("the gateway is not answering"));
}

document.addEventListener("visibilitychange", () => (document.hidden ? doubt("the page was out of view") : refresh()));
if (document.hidden) doubt("the page was out of view");
setInterval(refresh, pauseMs);
setInterval(probe, probeGapMs);
