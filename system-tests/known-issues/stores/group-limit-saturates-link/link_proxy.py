"""A TCP proxy from 127.0.0.2 to the same port of 127.0.0.1, with a delay and a rate limit for each direction."""
import queue, socket, threading, time


class LinkProxy:
    def __init__(self, port):
        self.port, self.delay_seconds, self.bytes_per_second = port, 0, None
        start_thread(self.accept_connections, socket.create_server(("127.0.0.2", port)))

    def accept_connections(self, server):
        while True:
            client = server.accept()[0]
            try:
                upstream = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, upstream), (upstream, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue()
                start_thread(self.read_chunks, source, chunks)
                start_thread(write_chunks, destination, chunks)

    def read_chunks(self, source, chunks):
        send_time = 0
        try:
            while chunk := source.recv(8192 if self.bytes_per_second else 1 << 18):
                send_time = max(send_time, time.monotonic()) + (len(chunk) / self.bytes_per_second if self.bytes_per_second else 0)
                chunks.put((send_time + self.delay_seconds, chunk))
        except OSError:
            pass
        chunks.put(None)


def write_chunks(destination, chunks):
    try:
        for delivery_time, chunk in iter(chunks.get, None):
            time.sleep(max(0, delivery_time - time.monotonic()))
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
