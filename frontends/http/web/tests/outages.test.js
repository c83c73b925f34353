/** An outage makes no view look empty or complete, and no saved upload look cancelled. */

import assert from "node:assert/strict";
import { request as createRequest } from "node:http";
import { before, test } from "node:test";
import { openThroughProxy } from "./proxy.js";
import {
  chooseUpload,
  clickButton,
  createFiles,
  findEntry,
  listLatest,
  openDirectory,
  page,
  startLocalDrive,
  url,
  waitForText,
  waitUntil,
} from "./support.js";

before(startLocalDrive);

const EMPTY_TEXT = "This directory is empty";
/** The fragment of each view of a whole tree, the ID of its count, and an empty reply. */
const TREE_VIEWS = [
  ["search=csv", "#entry-count", { entries: [] }],
  ["view=changes", "#change-count", { versions: [] }],
  ["view=conflicts", "#conflict-count", { conflicts: [] }],
];

function isTreeQuery(request) {
  return /^\/v1\/(trees|changes|conflicts)\//.test(request.url);
}

async function readCount(fragment, selector) {
  await page.evaluate((fragment) => void (location.hash = fragment), fragment);
  return page.locator(selector, { hasText: /\d (result|change|open conflict)/ }).innerText();
}

test("each view of a tree names the volumes that it omits", async (context) => {
  const proxy = await openThroughProxy(context);
  for (const [fragment, selector, reply] of TREE_VIEWS) {
    const body = JSON.stringify({ ...reply, truncated: false, omitted_volumes: ["camp"] });
    proxy.intercept = (request, response) => isTreeQuery(request) && response.end(body);
    assert.match(await readCount(fragment, selector), /without the unreachable camp/);
  }
});

test("each view of a tree says that it has only the peer's stored state", async (context) => {
  createFiles("stored/a.csv");
  const proxy = await openThroughProxy(context);
  await openDirectory("stored");
  proxy.intercept = (request, response) =>
    isTreeQuery(request) &&
    !request.url.includes("consistency=offline") &&
    response.writeHead(503).end(JSON.stringify({ code: "unavailable", detail: "no quorum" }));
  for (const [fragment, selector] of TREE_VIEWS) {
    assert.match(await readCount(`path=stored&${fragment}`, selector), /incomplete/);
  }
});

test("a directory of an unreachable home is not called empty", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("camp");
  await waitForText(EMPTY_TEXT);
  const headers = { Authorization: `Bearer ${url.split("=")[1]}`, Connection: "close" };
  const status = await (await fetch(new URL("/v1/status", url), { headers })).json();
  const volumes = [{ path: "camp", site: "calama", available: false }];
  proxy.intercept = ({ url }, response) => url === "/v1/status" && response.end(JSON.stringify({ ...status, volumes }));
  await page.locator("#old-listing-notice").waitFor();
  assert.equal(await page.getByText(EMPTY_TEXT).count(), 0);
});

test("a directory is not called empty after its peer has stopped", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("killed");
  await waitForText(EMPTY_TEXT);
  proxy.intercept = (request) => request.socket.destroy();
  await page.locator("#old-listing-notice").waitFor();
  assert.equal(await page.getByText(EMPTY_TEXT).count(), 0);
});

test("a directory is not called empty beside a saved upload, while its listing gets no reply", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("paused");
  await waitForText(EMPTY_TEXT);
  const heldSockets = [];
  proxy.intercept = ({ url, socket }) => url.startsWith("/v1/dirs") && heldSockets.push(socket);
  await waitUntil(() => heldSockets.length > 0);
  await chooseUpload("a.csv", "x");
  await waitForText("1 saved");
  assert.equal(await page.getByText(EMPTY_TEXT).count(), 0);
  proxy.intercept = () => false;
  heldSockets.forEach((socket) => socket.destroy());
  await findEntry("a.csv").waitFor();
});

test("an upload whose reply was lost is not called cancelled", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("unknown");
  let isStopped = false;
  proxy.intercept = (request, _, { body, saveCount }) => {
    const { method, headers } = request;
    const dropReply = (reply) => reply.resume() && request.socket.destroy();
    if (isStopped) {
      return request.socket.destroy();
    }
    isStopped = saveCount > 0;
    return isStopped && body.pipe(createRequest(new URL(request.url, url), { method, headers }, dropReply));
  };
  await chooseUpload("a.csv", "x");
  await waitUntil(() => listLatest("unknown").length === 1);
  await waitForText("Interrupted, will continue");
  await clickButton("Cancel", page.locator("#uploads"));
  await waitForText(/^1 (cancelled|perhaps saved)$/);
  assert.equal(await page.locator("#upload-summary").innerText(), "1 perhaps saved");
});
