// Fetches the page again every few seconds while it is in view, and shows what changed.
// The verdict is withdrawn, in the page and in its title, whenever it may be out of date.
"use strict";

const pauseMs = 5000;
const timeoutMs = 15000;
// A new page can take seconds if nodes are silent, so a cheaper question shows sooner that the gateway is gone.
const probeGapMs = 1000;
// A slow link is no silence, so each limit allows for the slowest of the recent round trips. The page's own load gives the first.
const [loaded] = performance.getEntriesByType("navigation");
let roundTripMs = Math.min(loaded ? loaded.responseStart - loaded.requestStart : 0, timeoutMs);
const probeLateMs = () => 1500 + 2 * roundTripMs;
// A page that is this old is overdue, whatever the cause. Bad news may stand for longer, as a sick cluster is slow to answer.
const overdueMs = () => pauseMs + (document.querySelector("#health.good") ? 3000 : timeoutMs) + 2 * roundTripMs;
const trouble = document.getElementById("trouble");
let shownAt = Date.now();
let refreshing = false;
let probing = false;
// An answer is not believed if the gateway has been silent since it was asked.
let silentAt = 0;
let next;

// Changes only what differs, so that what the reader has selected, scrolled or opened stays as it is, and no part need stand still.
function update(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || old.id !== fresh.id) return old.replaceWith(fresh);
  if (old.nodeType === Node.TEXT_NODE) return old.replaceData(0, old.length, fresh.data);
  if (old.open) fresh.open = true;
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  const children = [...fresh.childNodes];
  while (old.childNodes.length > children.length) old.lastChild.remove();
  [...old.childNodes].forEach((child) => update(child, children.shift()));
  old.append(...children);
}

function show(fresh) {
  document.title = fresh.title;
  update(document.querySelector("main"), fresh.querySelector("main"));
  shownAt = Date.now();
  trouble.hidden = true;
}

function doubt(why) {
  const health = document.getElementById("health");
  health.className = "card warn";
  health.querySelector(".all-well")?.remove();
  // The last problems stay, as they may be why the gateway is gone.
  health.querySelector("h2").textContent = health.querySelector("li") ? "Unknown. These were the last problems" : "Unknown";
  document.title = `Unknown · Quorate at ${location.host}`;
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
  const askedAt = Date.now();
  try {
    const text = await get(location.pathname, timeoutMs);
    if (!document.hidden && silentAt < askedAt) show(new DOMParser().parseFromString(text, "text/html"));
  } catch (error) {
    doubt(`the gateway gave no new page (${error.message})`);
  }
  refreshing = false;
  clearTimeout(next);
  next = setTimeout(refresh, askedAt + pauseMs - Date.now());
}

async function probe() {
  if (document.hidden) return;
  if (trouble.hidden && Date.now() - shownAt > overdueMs()) doubt("a new page is overdue");
  if (probing) return;
  probing = true;
  const askedAt = Date.now();
  // A late probe is still awaited, as only its answer shows that the link has become slow.
  const late = setTimeout(silent, probeLateMs());
  await get(location.pathname + "healthz", timeoutMs).then(() => (roundTripMs = Math.max(Date.now() - askedAt, roundTripMs / 2)), silent);
  clearTimeout(late);
  probing = false;
}

function silent() {
  silentAt = Date.now();
  doubt("the gateway is not answering");
}

document.addEventListener("visibilitychange", () => (document.hidden ? doubt("the page was out of view") : refresh()));
if (document.hidden) doubt("the page was out of view");
next = setTimeout(refresh, pauseMs);
setInterval(probe, probeGapMs);
