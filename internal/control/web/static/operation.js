/** The dialog that previews an operation with a dry run, applies it and follows its progress. */

/** @import { Operation, OperationRequest } from "./api.js" */
import { cancelOperation, describeError, pollOperation, ResponseError, submitOperation } from "./api.js";
import { findElement, html, patchChildren } from "./dom.js";
import { formatSlots, renderBadge, renderWarnings } from "./format.js";
import { replaceParameter } from "./fragment.js";

/**
 * @typedef {object} Proposal
 * @property {string} title
 * @property {OperationRequest} request
 * @property {{label: string, options: string[][]}} [choice] the [value, label] pairs for request.to
 */

const dialog = findElement("#operation", HTMLDialogElement);
const title = findElement("#operation-title", HTMLElement);
const choiceLabel = findElement("#operation-choice-label", HTMLElement);
const choice = findElement("#operation-choice", HTMLSelectElement);
const reason = findElement("#operation-reason", HTMLInputElement);
const report = findElement("#operation-report", HTMLElement);
const applyButton = findElement("#operation-apply", HTMLButtonElement);
const cancelButton = findElement("#operation-cancel", HTMLButtonElement);
const notice = findElement("#operation-notice", HTMLElement);
findElement("#operation-close", HTMLButtonElement).onclick = () => dialog.close();

/** Increases with each request, so that a late response to an earlier one is ignored. */
let latestRequestNumber = 0;
const retryIntervalMs = 1000;

dialog.onclose = () => {
  if (dialog.open) return; // The event is late, and another operation is shown.
  latestRequestNumber++;
  replaceParameter("operation", undefined);
};

/** @type {(...texts: string[]) => void} */
const showNotice = (...texts) => patchChildren(notice, [renderWarnings(texts)]);

/** @type {(operation: Operation) => Element[]} */
function renderOperation({ state, summary, result, steps }) {
  const severity = state === "succeeded" ? "good" : state === "failed" || state === "canceled" ? "bad" : undefined;
  const hasStopped = severity === "bad";
  const lines = (steps ?? []).flatMap((step) => [
    ...(step.changes ?? []).map((change) => hasStopped && step.state !== "succeeded" ? `planned, not confirmed: ${change}` : change),
    ...(step.detail ? [step.detail] : [])]
    .map((line) => html("li", {}, html("span", { class: "hint" }, `shard ${step.shard} `), line)));
  return [
    html("p", {}, renderBadge(state === "planned" ? "preview" : state, severity), " ", result || summary),
    html("ul", { class: "changes" }, lines.length > 0 ? lines : html("li", { class: "hint" }, "Nothing needs to change.")),
  ];
}

/**
 * Shows each revision of an operation, and returns the last. Every request is idempotent,
 * so one that the controller fails to serve is repeated.
 * @param {string} id
 * @param {() => Promise<Operation>} getFirstRevision
 * @returns {Promise<Operation | ResponseError | undefined>} a refusal, or undefined if the dialog shows something else by now
 */
async function showRevisions(id, getFirstRevision) {
  const requestNumber = ++latestRequestNumber;
  applyButton.disabled = cancelButton.hidden = true;
  cancelButton.onclick = () => cancelOperation(id).catch((error) => showNotice(`Cannot cancel: ${describeError(error)}.`));
  patchChildren(report, [html("p", { class: "hint" }, "Asking the controller…")]);
  /** @type {Operation | undefined} */
  let operation;
  while (requestNumber === latestRequestNumber) {
    try {
      operation = await (operation ? pollOperation(id, operation.revision) : getFirstRevision());
      if (requestNumber !== latestRequestNumber) break;
      patchChildren(report, renderOperation(operation));
      cancelButton.hidden = operation.state !== "running";
      if (operation.state !== "running") return operation;
    } catch (error) {
      if (requestNumber !== latestRequestNumber) break;
      if (error instanceof ResponseError && error.status < 500) {
        patchChildren(report, [renderWarnings([error.message], "bad")]);
        return error;
      }
      const warning = `The state of this request is unknown: ${describeError(error)}. Asking again…`;
      patchChildren(report, [...(operation ? renderOperation(operation) : []), renderWarnings([warning])]);
      await new Promise((resolve) => setTimeout(resolve, retryIntervalMs));
    }
  }
  return undefined;
}

/** @type {(heading: string, isProposal: boolean) => void} */
function openDialog(heading, isProposal) {
  title.textContent = heading;
  dialog.classList.toggle("proposal", isProposal);
  showNotice();
  dialog.showModal();
}

/** @param {string} id */
export function followOperation(id) {
  openDialog(`Operation ${id}`, false);
  replaceParameter("operation", id);
  void showRevisions(id, () => pollOperation(id, 0));
}

/** @param {Proposal} proposal */
export function openOperation(proposal) {
  reason.value = "";
  choiceLabel.hidden = !proposal.choice;
  choiceLabel.firstElementChild?.replaceChildren(proposal.choice?.label ?? "");
  choice.replaceChildren(...(proposal.choice?.options ?? []).map(([value, label]) => new Option(label, value, false, value === proposal.request.to)));
  const buildRequest = () => ({ ...proposal.request, to: choice.value });
  /** Only a successful preview enables Apply, which then makes the previewed changes or none. */
  const showPreview = async () => {
    choice.disabled = reason.disabled = false;
    const preview = await showRevisions("", () => submitOperation({ ...buildRequest(), dry_run: true }));
    if (preview === undefined || preview instanceof ResponseError) return;
    applyButton.disabled = false;
    applyButton.onclick = () => applyPlan(preview);
  };
  const applyPlan = async (/** @type {Operation} */ { plan, steps }) => {
    const slots = formatSlots(steps?.[0]?.split?.slots) || undefined; // Another measurement of the load could choose others.
    const id = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
    choice.disabled = reason.disabled = true;
    showNotice();
    replaceParameter("operation", id);
    const result = await showRevisions(id, () => submitOperation({ ...buildRequest(), id, slots, reason: reason.value, expected_plan: plan }));
    if (result instanceof ResponseError && result.status === 409) {
      replaceParameter("operation", undefined);
      showNotice(`Nothing was changed. ${result.message}.`);
      await showPreview();
    }
  };
  choice.onchange = showPreview;
  openDialog(proposal.title, true);
  void showPreview();
}
