// A small client of `cutline proxy`. The proxy handles the failures of nodes, and this file the restarts of the proxy.
import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { Reader } from "protobufjs/minimal";

import type { ProtoGrpcType as FeedPackage } from "./generated/feed";
import type { ProtoGrpcType as LeasesPackage } from "./generated/leases";
import type { ProtoGrpcType as ProxyPackage } from "./generated/proxy";
import type { BatchResponse__Output } from "./generated/cutline/v1/BatchResponse";
import type { Change__Output } from "./generated/cutline/v1/Change";
import type { Error__Output } from "./generated/cutline/v1/Error";
import type { FencingToken__Output } from "./generated/cutline/v1/FencingToken";
import type { GetResponse__Output } from "./generated/cutline/v1/GetResponse";
import type { HoldLockResponse__Output } from "./generated/cutline/v1/HoldLockResponse";
import type { IncrementResponse__Output } from "./generated/cutline/v1/IncrementResponse";
import type { Row__Output } from "./generated/cutline/v1/Row";
import type { ScanRequest } from "./generated/cutline/v1/ScanRequest";
import type { ScanResponse__Output } from "./generated/cutline/v1/ScanResponse";
import type { StartWatch } from "./generated/cutline/v1/StartWatch";
import type { TxnRequest } from "./generated/cutline/v1/TxnRequest";
import type { TxnResponse__Output } from "./generated/cutline/v1/TxnResponse";
import type { WatchResponse__Output } from "./generated/cutline/v1/WatchResponse";
import type { WriteOptions } from "./generated/cutline/v1/WriteOptions";
import type { WriteResponse__Output } from "./generated/cutline/v1/WriteResponse";

// Revisions are 64-bit integers, so they are passed as strings.
const definition = loadSync(["feed", "leases", "proxy"].map((name) => `cutline/v1/${name}.proto`), {
  includeDirs: [join(__dirname, "../../../api")], longs: String, enums: String, defaults: true, oneofs: true,
});
const services = (grpc.loadPackageDefinition(definition) as unknown as FeedPackage & LeasesPackage & ProxyPackage).cutline.v1;

const RETRY_DELAY_MS = 50;
const DEADLINE_MARGIN_MS = 2_000;
const RETRYABLE_CODES = ["ERROR_CODE_UNAVAILABLE", "ERROR_CODE_OVERLOADED", "ERROR_CODE_OUTCOME_UNKNOWN"];
const UNCERTAIN_CODES = ["ERROR_CODE_OUTCOME_UNKNOWN", "ERROR_CODE_INTERNAL"];

/** A write had no effect unless code is ERROR_CODE_OUTCOME_UNKNOWN. docs/api.md lists the codes. */
export class CutlineError extends Error {
  constructor(readonly code: Error__Output["code"], message: string, readonly revision = "0") {
    super(message);
  }
}

/** Returns the last length-delimited field of message that has fieldNumber. */
function readField(message: Uint8Array, fieldNumber: number): Buffer {
  let field: Uint8Array = Buffer.alloc(0);
  for (const reader = Reader.create(message); reader.pos < reader.len; ) {
    const tag = reader.uint32();
    if (tag >>> 3 === fieldNumber) field = reader.bytes();
    else reader.skipType(tag & 7);
  }
  return Buffer.from(field);
}

/** Returns the cutline.v1.Error of a failed call. Without one, the proxy may have received the request. */
function convertError(error: unknown): CutlineError {
  if (error instanceof CutlineError) return error;
  const { metadata, message } = error as grpc.ServiceError;
  if (!metadata) throw error;
  const [status] = metadata.get("grpc-status-details-bin");
  if (!status) return new CutlineError("ERROR_CODE_OUTCOME_UNKNOWN", message);
  // The path is google.rpc.Status.details, and then google.protobuf.Any.value.
  const detail = services.Error.deserialize(readField(readField(status as Buffer, 3), 2));
  return new CutlineError(detail.code, detail.message, detail.revision);
}

/** Waits before another attempt, or throws error if it is final or endTime is near. */
async function waitForRetry(error: unknown, endTime: number): Promise<void> {
  const failure = convertError(error);
  if (!RETRYABLE_CODES.includes(failure.code)) throw failure;
  if (Date.now() + 2 * RETRY_DELAY_MS >= endTime) throw new CutlineError("ERROR_CODE_UNAVAILABLE", failure.message);
  await sleep(RETRY_DELAY_MS);
}

type Attempt<Response> = (options: grpc.CallOptions, done: grpc.requestCallback<Response>) => void;

function sendAttempt<Response>(attempt: Attempt<Response>, endTime: number): Promise<Response> {
  return new Promise((resolve, reject) => attempt({ deadline: endTime }, (error, response) => (error ? reject(error) : resolve(response!))));
}

function buildFenceMetadata(fence?: FencingToken__Output): grpc.Metadata {
  const metadata = new grpc.Metadata();
  if (fence) {
    metadata.set("cutline-fence-key-bin", fence.key);
    metadata.set("cutline-fence-revision", fence.revision);
  }
  return metadata;
}

export interface Lock {
  /** Pass it as the fence of each write that the lock protects. */
  token: FencingToken__Output;
  /** It aborts once the lock may be lost. */
  signal: AbortSignal;
  release(): Promise<void>;
}

export class Client {
  private readonly store;
  private readonly feed;
  private readonly leases;
  private readonly proxy;

  /** address is the --listen of the proxy. timeoutMs limits each call, and is at most 55,000. */
  constructor(address: string, private readonly timeoutMs = 10_000) {
    const credentials = grpc.credentials.createInsecure();
    // By default, gRPC waits up to 120 s before it connects to a restarted proxy.
    this.store = new services.Store(address, credentials, {
      "grpc.initial_reconnect_backoff_ms": 100, "grpc.max_reconnect_backoff_ms": 200, "grpc.enable_http_proxy": 0,
    });
    const options = { channelOverride: this.store.getChannel() };
    this.feed = new services.Feed(address, credentials, options);
    this.leases = new services.Leases(address, credentials, options);
    this.proxy = new services.Proxy(address, credentials, options);
  }

  close(): void {
    this.store.close();
  }

  private async callRead<Response>(attempt: Attempt<Response>, endTime = Date.now() + this.timeoutMs): Promise<Response> {
    for (;;) {
      try {
        return await sendAttempt(attempt, endTime);
      } catch (error) {
        await waitForRetry(error, endTime);
      }
    }
  }

  /** Repeats a write under one request ID, so that it takes effect at most once. */
  private async callWrite<Response>(buildAttempt: (options: WriteOptions) => Attempt<Response>): Promise<Response> {
    const endTime = Date.now() + this.timeoutMs;
    const { clusterTime } = await this.callRead<BatchResponse__Output>((options, done) => this.store.batch({}, options, done), endTime);
    const deadline = BigInt(clusterTime) + BigInt(endTime - Date.now() + DEADLINE_MARGIN_MS) * 1000n;
    const attempt = buildAttempt({ requestId: randomBytes(16), deadline: String(deadline) });
    let isUncertain = false;
    try {
      for (;;) {
        try {
          return await sendAttempt(attempt, endTime);
        } catch (error) {
          isUncertain ||= UNCERTAIN_CODES.includes(convertError(error).code);
          await waitForRetry(error, endTime);
        }
      }
    } catch (error) {
      // Only the cell knows the result of an earlier attempt, and only its errors have a revision.
      const failure = convertError(error);
      throw isUncertain && failure.revision === "0" ? new CutlineError("ERROR_CODE_OUTCOME_UNKNOWN", failure.message) : failure;
    }
  }

  async get(key: string): Promise<Row__Output | null> {
    return (await this.callRead<GetResponse__Output>((options, done) => this.store.get({ key: Buffer.from(key) }, options, done))).row;
  }

  /** Returns the revision of the write. An ifRevision of "0" requires that key is absent. */
  async put(key: string, value: string, { ifRevision, fence }: { ifRevision?: string; fence?: FencingToken__Output } = {}): Promise<string> {
    const request = { key: Buffer.from(key), value: Buffer.from(value), ifRevision, fenceLease: fence?.lease };
    const response = await this.callWrite<WriteResponse__Output>((write) => (options, done) =>
      this.store.put({ ...request, options: write }, buildFenceMetadata(fence), options, done));
    return response.revision;
  }

  increment(key: string, delta = 1): Promise<IncrementResponse__Output> {
    return this.callWrite((write) => (options, done) => this.store.increment({ key: Buffer.from(key), delta, options: write }, options, done));
  }

  runTransaction(request: TxnRequest): Promise<TxnResponse__Output> {
    return this.callWrite((write) => (options, done) => this.store.txn({ ...request, options: write }, options, done));
  }

  /** Yields the rows of one snapshot: the state as of the revision asOf, or else the latest cut. */
  async *scan(prefix: string, asOf?: string): AsyncGenerator<Row__Output> {
    let request: ScanRequest = { range: { prefix: Buffer.from(prefix) }, snapshot: { asOf } };
    for (let endTime = Date.now() + this.timeoutMs; ; ) {
      const call = this.store.scan(request);
      try {
        for await (const page of call as AsyncIterable<ScanResponse__Output>) {
          yield* page.rows;
          if (page.nextKey.length === 0) return;
          request = { range: { ...request.range, start: page.nextKey }, snapshot: page.snapshot };
          endTime = Date.now() + this.timeoutMs;
        }
      } catch (error) {
        await waitForRetry(error, endTime);
      } finally {
        call.on("error", () => {}).cancel();
      }
    }
  }

  /** Yields each write above fromRevision once. It outlasts any outage. */
  async *watch(prefix: string, fromRevision: string): AsyncGenerator<Change__Output> {
    const start: StartWatch = { range: { prefix: Buffer.from(prefix) }, fromRevision };
    for (;;) {
      const call = this.feed.watch();
      call.write({ start: [start] });
      try {
        for await (const response of call as AsyncIterable<WatchResponse__Output>) {
          for (const update of response.updates) {
            if (update.error) throw new CutlineError(update.error.code, update.error.message);
            yield* update.changes;
            if (update.resumeToken.length > 0) start.resumeToken = update.resumeToken;
          }
        }
      } catch (error) {
        await waitForRetry(error, Infinity);
      } finally {
        call.on("error", () => {}).cancel();
      }
    }
  }

  /** Waits without a limit for the lock key. The proxy holds it while the stream of this call is open. */
  async acquireLock(key: string, ttlMs = 10_000): Promise<Lock> {
    for (;;) {
      const call = this.proxy.holdLock({ key: Buffer.from(key), ttlMs });
      const loss = new AbortController();
      let expiry: NodeJS.Timeout | undefined;
      try {
        const token = await new Promise<FencingToken__Output>((resolve, reject) => {
          call.on("data", (response: HoldLockResponse__Output) => {
            // A paused proxy cannot end the stream.
            clearTimeout(expiry);
            expiry = setTimeout(() => loss.abort(), Math.min(Number(response.remainingMs), 2 ** 31 - 1)).unref();
            resolve(response.token!);
          }).on("error", (error) => {
            loss.abort(error);
            reject(error);
          });
        });
        const release = async () => {
          // If the revocation fails, the lease expires.
          const revoke: Attempt<unknown> = (options, done) => this.leases.revokeLease({ id: token.lease }, options, done);
          await sendAttempt(revoke, Date.now() + DEADLINE_MARGIN_MS).catch(() => {});
          call.cancel();
        };
        return { token, signal: loss.signal, release };
      } catch (error) {
        await waitForRetry(error, Infinity);
      }
    }
  }
}
