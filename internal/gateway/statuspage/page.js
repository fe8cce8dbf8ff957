// Fetches the page again every few seconds while it is in view, and swaps in the parts that changed.
"use strict";

const pauseMs = 5000;
const patienceMs = 15000;
const parts = "main > [id], .row > [id]";
const trouble = document.getElementById("trouble");

function show(fresh) {
  document.title = fresh.title;
  for (const open of document.querySelectorAll("details[open]")) {
    fresh.getElementById(open.id)?.setAttribute("open", "");
  }
  for (const part of fresh.querySelectorAll(parts)) {
    const old = document.getElementById(part.id);
    const beingCopied = !getSelection().isCollapsed && getSelection().containsNode(old, true);
    if (!old.isEqualNode(part) && !beingCopied) old.replaceWith(part);
  }
}

async function refresh() {
  try {
    // Not location.href, which fetch refuses if it holds the token.
    const answer = await fetch(location.origin + location.pathname, { signal: AbortSignal.timeout(patienceMs) });
    const text = await answer.text();
    if (!answer.ok) throw new Error(text);
    show(new DOMParser().parseFromString(text, "text/html"));
    trouble.hidden = true;
  } catch (error) {
    trouble.textContent = `This is out of date: the gateway gave no new page (${error.message.trim().slice(0, 200)}).`;
    trouble.hidden = false;
  }
}

async function follow() {
  if (!document.hidden) await refresh();
  setTimeout(follow, pauseMs);
}

setTimeout(follow, pauseMs);
