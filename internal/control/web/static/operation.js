/** The dialog that previews an operation with a dry run, applies it and follows its progress. */

/** @import { Operation, OperationRequest } from "./api.js" */
import { describeError, pollOperation, submitOperation } from "./api.js";
import { findElement, html, patchChildren } from "./dom.js";
import { renderBadge, renderWarnings } from "./format.js";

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
findElement("#operation-close", HTMLButtonElement).onclick = () => dialog.close();

/** Increases with each request, so that a late response to an earlier one is ignored. */
let latestRequestNumber = 0;

/** @type {(operation: Operation) => Element[]} */
function renderOperation({ state, summary, result, steps }) {
  const severity = state === "succeeded" ? "good" : state === "failed" || state === "canceled" ? "bad" : undefined;
  const lines = (steps ?? []).flatMap((step) => [...(step.changes ?? []), ...(step.detail ? [step.detail] : [])]
    .map((line) => html("li", {}, html("span", { class: "hint" }, `shard ${step.shard} `), line)));
  return [
    html("p", {}, renderBadge(state === "planned" ? "preview" : state, severity), " ", result || summary),
    html("ul", { class: "changes" }, lines.length > 0 ? lines : html("li", { class: "hint" }, "Nothing needs to change.")),
  ];
}

/**
 * Shows each revision of the operation. Only a successful preview enables Apply.
 * @param {OperationRequest} request
 */
async function runOperation(request) {
  const requestNumber = ++latestRequestNumber;
  applyButton.disabled = true;
  choice.disabled = reason.disabled = !request.dry_run;
  patchChildren(report, [html("p", { class: "hint" }, request.dry_run ? "Planning…" : "Starting…")]);
  try {
    const id = crypto.getRandomValues(new BigUint64Array(2)).join("-");
    for (let operation = await submitOperation({ ...request, id }); requestNumber === latestRequestNumber; operation = await pollOperation(operation)) {
      patchChildren(report, renderOperation(operation));
      applyButton.disabled = operation.state !== "planned";
      if (operation.state !== "running") return;
    }
  } catch (error) {
    if (requestNumber === latestRequestNumber) patchChildren(report, [renderWarnings([describeError(error)], "bad")]);
  }
}

/** @param {Proposal} proposal */
export function openOperation(proposal) {
  title.textContent = proposal.title;
  reason.value = "";
  choiceLabel.hidden = !proposal.choice;
  choiceLabel.firstElementChild?.replaceChildren(proposal.choice?.label ?? "");
  choice.replaceChildren(...(proposal.choice?.options ?? []).map(([value, label]) => new Option(label, value, false, value === proposal.request.to)));
  const buildRequest = () => ({ ...proposal.request, to: choice.value });
  const showPreview = () => runOperation({ ...buildRequest(), dry_run: true });
  choice.onchange = showPreview;
  applyButton.onclick = () => runOperation({ ...buildRequest(), reason: reason.value });
  dialog.showModal();
  void showPreview();
}
