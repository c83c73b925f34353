/** Sends the small requests of concurrent uploads together, so that the peer can commit many files at once. */

/** @import { CallOptions } from "#scripts/api.js" */
/** @import { ProblemDetails } from "#schemas" */
import { ApiError, callApi } from "#scripts/api.js";

/** A request with a larger body is sent by itself. */
export const MAX_BATCHED_BODY_BYTES = 256 << 10;
export const MAX_BATCH_LENGTH = 64;
const MAX_BATCH_BYTES = 4 << 20;
const MAX_CONCURRENT_BATCHES = 2;

/**
 * @typedef {object} QueuedCall
 * @property {string} method
 * @property {string} url
 * @property {CallOptions & {body?: Blob}} options
 * @property {(reply: unknown) => void} resolve
 * @property {(error: unknown) => void} reject
 */

/** @type {QueuedCall[]} */
const queue = [];
let runningCount = 0;

/**
 * As `callApi`. A request that has been sent with others can no longer be aborted.
 *
 * @template Reply
 * @param {string} method
 * @param {string} url
 * @param {QueuedCall["options"]} options
 * @returns {Promise<Reply>}
 */
export function callInBatch(method, url, options = {}) {
  if ((options.body?.size ?? 0) > MAX_BATCHED_BODY_BYTES) {
    return callApi(method, url, options);
  }
  return new Promise((resolve, reject) => {
    queue.push({ method, url, options, resolve: (reply) => resolve(/** @type {Reply} */ (reply)), reject });
    if (runningCount < MAX_CONCURRENT_BATCHES) {
      void sendQueuedCalls();
    }
  });
}

async function sendQueuedCalls() {
  runningCount++;
  do {
    // The uploads that the last reply has continued add their next requests first.
    await new Promise((resolve) => setTimeout(resolve));
    let byteCount = 0;
    const endIndex = queue.findIndex(
      ({ options }, index) => index === MAX_BATCH_LENGTH || (byteCount += options.body?.size ?? 0) > MAX_BATCH_BYTES,
    );
    const calls = queue.splice(0, endIndex < 0 ? queue.length : endIndex);
    if (calls.length === 1) {
      const [{ method, url, options, resolve, reject }] = calls;
      await callApi(method, url, options).then(resolve, reject);
    } else if (calls.length > 1) {
      await sendBatch(calls).catch((error) => calls.forEach(({ reject }) => reject(error)));
    }
  } while (queue.length > 0);
  runningCount--;
}

/**
 * Returns no frame if the call is aborted or its file is unreadable, so that the others go on.
 *
 * @param {QueuedCall} call
 */
async function encodeCall(call) {
  const { method, url, options } = call;
  try {
    const content = (await options.body?.arrayBuffer()) ?? new ArrayBuffer(0);
    options.signal?.throwIfAborted();
    options.onProgress?.(content.byteLength);
    const head = JSON.stringify({ method, url, headers: options.headers ?? {}, size: content.byteLength });
    return [{ call, parts: [`${head}\n`, content] }];
  } catch (error) {
    call.reject(error);
    return [];
  }
}

/** @param {QueuedCall[]} calls */
async function sendBatch(calls) {
  const frames = (await Promise.all(calls.map(encodeCall))).flat();
  /** @type {{status: number, body: unknown}[]} */
  const replies = await callApi("POST", "/web/batches", { body: new Blob(frames.flatMap(({ parts }) => parts)) });
  replies.forEach(({ status, body }, index) => {
    const { resolve, reject } = frames[index].call;
    return status < 400 ? resolve(body) : reject(new ApiError(/** @type {ProblemDetails} */ (body)));
  });
}
