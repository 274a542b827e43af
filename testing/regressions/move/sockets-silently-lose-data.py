"""A service moves within one host. Its sockets must keep what the kernel has acknowledged and go on working, or the move must be refused.

CONTROL=1 moves nothing."""
# id: move-5 at 27a980e6
# one way: a movable service is always traced

from harness import main, own_network
from moves.servers import use_criu
from probes import try_all

CASES = {
    "waiting": """listener = socket.create_server(('127.0.0.1', 7301)); client = socket.create_connection(('127.0.0.1', 7301)); client.send(b'request')
move(); answer(is_readable(listener) and listener.accept()[0].recv(99), b'request')""",
    "unread-reply": """server, client = connection(); client.shutdown(socket.SHUT_WR); server.send(b'the whole reply'); server.close()
move(); answer(client.recv(99), b'the whole reply')""",
    "reset": """client, server = connection(); client.send(b'half'); server.recv(9); client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
client.close(); move(); answer(libc.read(server.fileno(), ctypes.create_string_buffer(9), 9), -1)""",
    "signalling": """client, server = connection(); fcntl.fcntl(server, fcntl.F_SETFL, os.O_ASYNC)
move(); client.send(b'more'); answer(server.recv(9), b'more')""",
    "copied": """client, server = connection(); poller = select.epoll(); poller.register(server, select.EPOLLIN); copy = server.dup(); server.close()
move(); client.send(b'more'); answer(copy.recv(9), b'more')""",
    "multicast": """group, here = map(socket.inet_aton, ['239.1.1.1', '127.0.0.1']); member, sender = (socket.socket(type=socket.SOCK_DGRAM) for _ in 'ab')
member.bind(('', 7302)); member.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group + here); move()
sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, here); sender.sendto(b'news', ('239.1.1.1', 7302)); answer(is_readable(member), True)""",
    "options": """listener = socket.create_server(('127.0.0.1', 7303)); listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5000)
move(); answer(listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT), 5000)""",
}

use_criu()
own_network()
main(lambda: try_all(CASES))
