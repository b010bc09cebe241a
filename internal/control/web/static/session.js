/** The sign-in form, and the header that names the account and signs it out. */

/** @import { Identity, Status } from "./api.js" */
import { describeError, hasSession, signIn, signOut } from "./api.js";
import { findElement, html, patchChildren } from "./dom.js";

const form = findElement("#sign-in", HTMLFormElement);
const nameInput = findElement("#sign-in-name", HTMLInputElement);
const passwordInput = findElement("#sign-in-password", HTMLInputElement);
const failure = findElement("#sign-in-error", HTMLElement);
const header = findElement("#session", HTMLElement);
const signOutButton = findElement("#sign-out", HTMLButtonElement);

// A reload leaves nothing of the previous account in the page, and keeps the URL's selection.
form.addEventListener("submit", async (event) => {
  event.preventDefault();
  try {
    await signIn(nameInput.value, passwordInput.value);
    location.reload();
  } catch (error) {
    failure.textContent = describeError(error);
  }
});
signOutButton.onclick = () => {
  signOut().catch((error) => {
    failure.textContent = `This tab is signed out, but the end of its session is unconfirmed: ${describeError(error)}.`;
  });
  showSignIn("");
};

/** @param {string} reason says why the last session ended, if there was one */
export function showSignIn(reason) {
  if (!form.hidden) return; // A late response must not move the focus.
  for (const element of document.querySelectorAll("main, dialog, #session, #sign-out")) element.remove();
  failure.textContent = hasSession() ? reason : "";
  form.hidden = false;
  nameInput.focus();
}

/** @type {(identity: Identity, status: Status) => void} */
export function renderSession(identity, status) {
  signOutButton.hidden = !hasSession();
  patchChildren(header, [
    html("span", {}, status.cluster_id),
    html("span", {}, `controller ${status.controller} · ${identity.name} (${identity.operator ? "operator" : "viewer"})`),
  ]);
}
