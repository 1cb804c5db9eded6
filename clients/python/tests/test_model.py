"""What only Python has of transactions, and the blocking client's surface."""

import unittest

import quorumline
from quorumline import Batch, Compare, DeleteOp, KeyRange, Prefix, PutOp, Txn, blocking, errors, rest_of
from quorumline._ops import txn_message


class Building(unittest.TestCase):
    def test_python_cannot_drop_half_of_a_comparison(self):
        with self.assertRaises(TypeError):
            Txn(when=[1 < Compare.version("k") < 5])

    def test_an_unset_variable_is_an_error(self):
        for op in [DeleteOp(None), DeleteOp(Prefix(None)), PutOp(None), PutOp("k", None)]:
            with self.assertRaises(TypeError):
                txn_message(Txn(then=[op]))
        for op in [DeleteOp(Prefix("")), DeleteOp(KeyRange("a", "")), PutOp("k", lease_id=0)]:
            with self.assertRaises(errors.Invalid):
                txn_message(Txn(then=[op]))
        self.assertEqual(txn_message(Txn(then=[PutOp("k", ttl=0)])).then[0].put.ttl_ms, 1)

    def test_the_key_of_an_entry_names_it_whatever_its_bytes(self):
        entry = quorumline.Entry(1, "k\udcff", b"")
        self.assertEqual(entry.key_bytes, b"k\xff")
        self.assertEqual(txn_message(Txn(then=[PutOp(entry.key)])).then[0].put.key, b"k\xff")
        with self.assertRaisesRegex(errors.Invalid, "only transactions"):
            Batch().delete(entry.key)

    def test_the_rest_of_a_prefix_ends_where_it_does(self):
        self.assertEqual(rest_of(Prefix(b"a\xff"), b"a\xff1"), KeyRange(b"a\xff1", b"b"))
        self.assertEqual(rest_of(Prefix(b"\xff"), b"\xff1"), KeyRange(b"\xff1"))


class Blocking(unittest.TestCase):
    def test_it_has_every_call_of_the_asyncio_client(self):
        for name in blocking.__all__:
            wanted = {each for each in dir(getattr(quorumline, name)) if each[0] != "_"} - {"aclose"}
            self.assertEqual(wanted - set(dir(getattr(blocking, name))), set(), name)
