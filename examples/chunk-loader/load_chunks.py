#!/usr/bin/env python3
"""Loads a JSON Lines file into a BatonDB table over HTTP, and follows role changes.

Running it again with the same load id, file and chunk size resumes the load.
"""

import argparse
import collections
import http.client
import itertools
import json
import pathlib
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

REQUEST_TIMEOUT_SECONDS = 45
RETRY_DELAY_SECONDS = 0.1


class LoadError(Exception):
    """A failure that a retry cannot correct, or that lasted for the whole timeout."""


class Pair:
    """Sends the requests of one load to whichever server accepts them."""

    def __init__(self, load_urls, tls_context, timeout_seconds):
        self.load_urls = collections.deque(load_urls)
        self.tls_context = tls_context
        self.timeout_seconds = timeout_seconds

    def send_request(self, method, path, body=None):
        """Returns the body of a success or of SEQUENCE_GAP. Every request of a load is idempotent."""
        deadline = time.monotonic() + self.timeout_seconds
        while True:
            url = self.load_urls[0] + path
            try:
                response = self._send_once(method, url, body)
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                response = {"error": "UNREACHABLE", "message": str(error), "retryable": True}
            if response.get("error") in (None, "SEQUENCE_GAP"):
                return response
            if not response["retryable"] or time.monotonic() > deadline:
                raise LoadError(f"{method} {url}: {response['error']}: {response['message']}")
            self.load_urls.rotate(-1)
            time.sleep(RETRY_DELAY_SECONDS)

    def _send_once(self, method, url, body):
        request = urllib.request.Request(url, body, {"Content-Type": "application/x-ndjson"}, method=method)
        try:
            response = urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS, context=self.tls_context)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return json.load(response)


def index_chunks(file, chunk_row_count):
    """Returns the file offset at which each chunk starts, followed by the file's size."""
    offsets = [0]
    while byte_count := sum(map(len, itertools.islice(file, chunk_row_count))):
        offsets.append(offsets[-1] + byte_count)
    return offsets


def load_file(pair, file, chunk_row_count):
    """Sends every chunk, closes the load, and returns the chunk count."""
    offsets = index_chunks(file, chunk_row_count)
    chunk_count = len(offsets) - 1
    if chunk_count == 0:
        return 0
    chunk_number = 1
    while True:
        if chunk_number > chunk_count:
            response = pair.send_request("POST", f"/complete?chunkCount={chunk_count}")
            if "error" not in response:
                return chunk_count
        else:
            file.seek(offsets[chunk_number - 1])
            body = file.read(offsets[chunk_number] - offsets[chunk_number - 1])
            response = pair.send_request("PUT", f"/chunks/{chunk_number}", body)
        if "error" in response:
            # A forced failover has lost chunks.
            chunk_number = response["nextChunk"]
        else:
            # Saved chunks are not skipped, so that the server compares them with this file.
            print(f"saved chunk {chunk_number} of {chunk_count}", file=sys.stderr)
            chunk_number += 1


def create_tls_context(directory):
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    return context


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table")
    parser.add_argument("file", type=argparse.FileType("rb"))
    parser.add_argument("--load-id", required=True)
    parser.add_argument("--url", action="append", required=True, help="a server; name some of each cluster")
    parser.add_argument("--tls-directory", type=pathlib.Path, help="a certificate with the load permission")
    parser.add_argument("--chunk-rows", type=int, default=10_000, help="a chunk must stay below 16 MiB")
    parser.add_argument("--timeout", type=float, default=120, help="seconds for which one request is retried")
    arguments = parser.parse_args()
    if arguments.chunk_rows < 1:
        parser.error(f"--chunk-rows={arguments.chunk_rows} must be positive")
    return arguments


def main():
    arguments = parse_arguments()
    table, load_id = (urllib.parse.quote(name, safe="") for name in (arguments.table, arguments.load_id))
    load_urls = [f"{url.rstrip('/')}/v1/tables/{table}/loads/{load_id}" for url in arguments.url]
    try:
        tls_context = create_tls_context(arguments.tls_directory) if arguments.tls_directory else None
        chunk_count = load_file(Pair(load_urls, tls_context, arguments.timeout), arguments.file, arguments.chunk_rows)
    except (LoadError, OSError) as error:
        sys.exit(f"load_chunks: {error}")
    print(f"loaded {chunk_count} chunks")


if __name__ == "__main__":
    main()
