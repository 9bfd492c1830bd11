"""Tests the operations on a real proxy. TestPythonPackage starts one, and sets CUTLINE_TEST_PROXY to its address."""

import asyncio
import os
import unittest
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

import cutline
from cutline._operations import Operations

ADDRESS = os.environ["CUTLINE_TEST_PROXY"]


def create_prefix() -> str:
    """Return a new key group."""
    return f"test/{os.urandom(8).hex()}/"


class AsyncioOperationsTest(unittest.IsolatedAsyncioTestCase):
    def create_store(self) -> Operations:
        return cutline.AsyncClient(ADDRESS, timeout=50)

    async def asyncSetUp(self) -> None:
        self.store, self.prefix = self.create_store(), create_prefix()
        self.key = self.prefix + "key"
        self.addAsyncCleanup(self.store.close)

    async def get_value(self, key: str) -> bytes | None:
        row = await self.store.get(key)
        return row.value if row else None

    async def test_conditional_writes(self) -> None:
        revision = await self.store.put(self.key, "é", if_revision=0)
        row = await self.store.get(self.key)
        assert row is not None
        self.assertEqual((row.key, row.value, row.revision), (self.key.encode(), "é".encode(), revision))
        with self.assertRaises(cutline.ConditionFailedError):
            await self.store.put(self.key, "second", if_revision=0)
        with self.assertRaises(cutline.ConditionFailedError):
            await self.store.delete(self.key, if_revision=revision + 1)
        self.assertGreater(await self.store.delete(self.key, if_revision=revision), revision)
        self.assertIsNone(await self.store.get(self.key))
        with self.assertRaises(cutline.NotFoundError):
            await self.store.delete(self.key)

    async def test_counter_bounds(self) -> None:
        self.assertEqual((await self.store.increment(self.key, 6, maximum=8)).value, 6)
        with self.assertRaises(cutline.ConditionFailedError):
            await self.store.increment(self.key, 4, maximum=8)
        with self.assertRaises(cutline.ConditionFailedError):
            await self.store.increment(self.key, -7, minimum=0)
        self.assertEqual(await self.get_value(self.key), b"6")

    async def test_invalid_requests_fail_at_once(self) -> None:
        for key, value in (("", ""), ("k" * 4097, ""), (self.key, "v" * (2 << 20)), (self.key, "v" * (40 << 20))):
            with self.assertRaises(cutline.InvalidRequestError):
                await self.store.put(key, value)
        with self.assertRaises(TypeError):
            await self.store.put(self.key, None)  # type: ignore[arg-type]
        with self.assertRaises(ValueError):
            await self.store.put(self.key, "", ttl=0)
        with self.assertRaises(ValueError):
            await self.store.get(self.key, cut=1, as_of=1)
        with self.assertRaises(cutline.ExpiredError):
            await self.store.get(self.key, as_of=1)
        with self.assertRaises(cutline.ExpiredError):
            await anext(self.store.watch(self.prefix, from_revision=1))
        self.assertIsNone(await self.store.get(self.key))

    async def test_transaction_branches(self) -> None:
        conditions = [cutline.require_absent(self.key)]
        operations = [cutline.build_increment(self.prefix + "count", 5), cutline.build_put(self.key, "first")]
        response = await self.store.run_transaction(operations, conditions=conditions)
        self.assertEqual(response.results[0].counter, 5)
        with self.assertRaises(cutline.ConditionFailedError):
            await self.store.run_transaction(operations, conditions=conditions)
        response = await self.store.run_transaction(
            operations, conditions=conditions, otherwise=[cutline.build_read(self.key)]
        )
        self.assertEqual((response.succeeded, response.results[0].rows[0].value), (False, b"first"))
        conditions = [cutline.require_present(self.key), cutline.compare_value(self.key, "<", "g")]
        response = await self.store.run_transaction([cutline.build_delete(self.key)], conditions=conditions)
        self.assertEqual(response.results[0].count, 1)

    async def test_scan_and_watch_have_each_write_once(self) -> None:
        revision = await self.store.put(self.key, "old")
        await self.store.put(self.key, "new")
        await self.store.delete(self.key)
        cut = await self.store.get_cut(complete_through=revision)
        self.assertGreaterEqual(cut.watermark, revision)
        self.assertEqual([row.value async for row in self.store.scan(self.prefix, as_of=revision)], [b"old"])
        changes: list[cutline.Change] = []
        updates = self.store.watch(self.prefix, from_revision=revision, with_previous=True)
        while len(changes) < 2:
            changes += (await anext(updates)).changes
        await updates.aclose()
        expected = [(b"old", b"new", False), (b"new", b"", True)]
        self.assertEqual([(change.previous.value, change.value, change.deleted) for change in changes], expected)

    async def test_list_continues_across_pages(self) -> None:
        keys = [f"{self.prefix}{index}".encode() for index in range(5)]
        for key in keys:
            await self.store.put(key, bytes(600_000))
        self.assertEqual([row.key async for row in self.store.list_rows(self.prefix)], keys)
        self.assertEqual(
            [row.key async for row in self.store.list_rows(self.prefix, start=keys[1], limit=3)], keys[1:4]
        )

    async def test_lease_deletes_its_keys(self) -> None:
        async with self.store.hold_lease(ttl=60) as lease:
            await self.store.put(self.key, "up", lease=lease.id)
            self.assertTrue(lease.is_held)
        self.assertFalse(lease.is_held)
        async with self.store.hold_lock(self.key, wait=30):
            pass

    async def test_lock_excludes_and_fences(self) -> None:
        lock_key = self.prefix + "lock"
        async with self.store.hold_lock(lock_key, "a", ttl=60) as first:
            self.assertEqual(await self.get_value(lock_key), b"a")
            self.assertEqual((await self.store.increment(self.key, 2, fence=first.token)).value, 2)
            with self.assertRaises(cutline.NotFoundError):
                await self.store.delete(self.prefix + "absent", fence=first.token)
            with self.assertRaises(cutline.ConditionFailedError):
                async with self.store.hold_lock(lock_key, wait=0):
                    self.fail("two callers hold the lock")
        async with self.store.hold_lock(lock_key, wait=30) as second:
            self.assertGreater(second.token.revision, first.token.revision)
            for write in (
                self.store.put(self.key, "stale", fence=first.token),
                self.store.delete(self.key, fence=first.token),
                self.store.increment(self.key, fence=first.token),
                self.store.run_transaction([cutline.build_delete(self.key)], fence=first.token),
                self.store.update_keys([self.key], lambda _: [cutline.build_delete(self.key)], fence=first.token),
            ):
                with self.assertRaises(cutline.ConditionFailedError):
                    await write
            self.assertEqual(await self.get_value(self.key), b"2")
            await self.store.delete(self.key, fence=second.token)
        self.assertIsNone(await self.store.get(self.key))

    async def test_deleted_lock_is_no_longer_held(self) -> None:
        async with self.store.hold_lock(self.key, ttl=3) as lock, asyncio.timeout(60):
            await self.store.delete(self.key)
            while lock.is_held:
                await asyncio.sleep(0.05)

    async def test_closed_client_refuses(self) -> None:
        updates = self.store.watch(self.prefix)
        await anext(updates)
        await self.store.close()
        with self.assertRaisesRegex(cutline.RefusedError, "closed"):
            await self.store.put(self.key, "")
        with self.assertRaisesRegex(cutline.RefusedError, "closed"):
            async for _ in updates:
                pass


class BlockingOperationsTest(AsyncioOperationsTest):
    """Runs the same tests on the transport of Client."""

    def create_store(self) -> Operations:
        return cutline.Client(ADDRESS, timeout=50)._operations


class ClientTest(unittest.TestCase):
    def test_concurrent_updates_lose_nothing(self) -> None:
        key = create_prefix() + "list"

        def append_byte(rows: Mapping[str, cutline.Row]) -> list[cutline.TxnOperation]:
            return [cutline.build_put(key, (rows[key].value if key in rows else b"") + b"x")]

        with cutline.Client(ADDRESS, timeout=50) as store, ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda _: store.update_keys([key], append_byte), range(64)))
            self.assertEqual([row.value for row in store.list_rows(key)], [b"x" * 64])

    def test_exception_releases_lock(self) -> None:
        key = create_prefix() + "lock"
        with cutline.Client(ADDRESS, timeout=50) as store:
            with self.assertRaises(ZeroDivisionError), store.hold_lock(key, ttl=600):
                raise ZeroDivisionError
            with store.hold_lock(key, wait=30) as lock:
                self.assertTrue(lock.is_held)
