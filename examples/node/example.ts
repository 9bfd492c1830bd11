// Uses Cutline through its .proto files alone: a conditional put, a safe retry and a scan at a cut.
// Usage: npm ci && npm run build && npm start -- HOST:PORT...
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";

import type { ProtoGrpcType } from "./generated/cutline";
import type { BatchResponse__Output } from "./generated/cutline/v1/BatchResponse";
import type { Cut__Output } from "./generated/cutline/v1/Cut";
import type { IncrementResponse__Output } from "./generated/cutline/v1/IncrementResponse";
import type { ScanResponse__Output } from "./generated/cutline/v1/ScanResponse";
import type { StoreClient } from "./generated/cutline/v1/Store";
import type { WriteOptions } from "./generated/cutline/v1/WriteOptions";
import type { WriteResponse__Output } from "./generated/cutline/v1/WriteResponse";

const TIMEOUT_MS = 10_000;
const ATTEMPT_TIMEOUT_MS = 2_000;
const RETRY_DELAY_MS = 50;
const RETRYABLE_CODES = [grpc.status.UNAVAILABLE, grpc.status.UNKNOWN, grpc.status.DEADLINE_EXCEEDED, grpc.status.RESOURCE_EXHAUSTED];

type Attempt<Response> = (store: StoreClient, options: grpc.CallOptions, done: grpc.requestCallback<Response>) => void;

function connectStores(endpoints: string[]): StoreClient[] {
  // Revisions are 64-bit integers, so they are passed as strings.
  const definition = loadSync("cutline/v1/cutline.proto", {
    includeDirs: [join(__dirname, "../../../api")], longs: String, enums: String, defaults: true, oneofs: true,
  });
  const { Store } = (grpc.loadPackageDefinition(definition) as unknown as ProtoGrpcType).cutline.v1;
  const { CUTLINE_TLS_CA: ca, CUTLINE_TLS_KEY: key, CUTLINE_TLS_CERT: certificate } = process.env;
  const credentials = ca && key && certificate
    ? grpc.credentials.createSsl(readFileSync(ca), readFileSync(key), readFileSync(certificate))
    : grpc.credentials.createInsecure();
  return endpoints.map((endpoint) => new Store(endpoint, credentials));
}

/** Repeats attempt on each node in turn. After an error with a retryable code, a write may have taken effect. */
async function callWithRetries<Response>(stores: StoreClient[], attempt: Attempt<Response>): Promise<Response> {
  const endTime = Date.now() + TIMEOUT_MS;
  for (let index = 0; ; index++) {
    try {
      return await new Promise<Response>((resolve, reject) => {
        const options = { deadline: Date.now() + ATTEMPT_TIMEOUT_MS };
        attempt(stores[index % stores.length], options, (error, response) => (error ? reject(error) : resolve(response!)));
      });
    } catch (error) {
      const { code, message } = error as grpc.ServiceError;
      // A node with newer rules may have committed an earlier attempt.
      if (code === grpc.status.INVALID_ARGUMENT && index > 0) throw new Error(`the outcome is unknown: ${message}`);
      if (!RETRYABLE_CODES.includes(code) || Date.now() >= endTime) throw error;
      await setTimeout(RETRY_DELAY_MS);
    }
  }
}

/** Returns the identity of one write. All attempts that carry it take effect at most once, and get the same result. */
async function createWriteOptions(stores: StoreClient[]): Promise<WriteOptions> {
  const { clusterTime } = await callWithRetries<BatchResponse__Output>(stores, (store, options, done) => store.batch({}, options, done));
  if (clusterTime === "0") throw new Error("the node has no cluster time yet");
  return { requestId: randomBytes(16), deadline: String(BigInt(clusterTime) + BigInt((TIMEOUT_MS + ATTEMPT_TIMEOUT_MS) * 1000)) };
}

/** Returns false if key exists. */
async function putIfAbsent(stores: StoreClient[], key: string, value: string): Promise<boolean> {
  const request = { key: Buffer.from(key), value: Buffer.from(value), ifRevision: 0, options: await createWriteOptions(stores) };
  try {
    await callWithRetries<WriteResponse__Output>(stores, (store, options, done) => store.put(request, options, done));
    return true;
  } catch (error) {
    if ((error as grpc.ServiceError).code === grpc.status.FAILED_PRECONDITION) return false;
    throw error;
  }
}

async function runExample(stores: StoreClient[]): Promise<void> {
  console.log(`first put: ${await putIfAbsent(stores, "example/owner", "acme")}`);
  console.log(`second put: ${await putIfAbsent(stores, "example/owner", "globex")}`);

  // The increment is sent twice, as after a lost response.
  const key = Buffer.from("example/vms");
  const increment = { key, delta: 1, options: await createWriteOptions(stores) };
  const sendIncrement: Attempt<IncrementResponse__Output> = (store, options, done) => store.increment(increment, options, done);
  const [first, retried] = [await callWithRetries(stores, sendIncrement), await callWithRetries(stores, sendIncrement)];
  console.log(`increment: ${first.value}, retried: ${retried.value}`);

  // This cut has the increment, and every write that precedes it in time.
  const cut = await callWithRetries<Cut__Output>(stores, (store, options, done) => store.getCut({ completeThrough: first.revision }, options, done));
  const lines = await callWithRetries<string[]>(stores, (store, options, done) => {
    const received: string[] = [];
    store.scan({ range: { prefix: Buffer.from("example/") }, snapshot: { cut: cut.number } }, options)
      .on("data", (page: ScanResponse__Output) => page.rows.forEach((row) => received.push(`${row.key} = ${row.value}`)))
      .on("error", (error: grpc.ServiceError) => done(error))
      .on("end", () => done(null, received));
  });
  console.log(lines.join("\n"));
}

const stores = connectStores(process.argv.length > 2 ? process.argv.slice(2) : ["127.0.0.1:7400"]);
runExample(stores).finally(() => stores.forEach((store) => store.close()));
