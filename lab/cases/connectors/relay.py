"""A reverse proxy that keeps one connection to the node, as nginx does with `keepalive` while requests do not overlap. It loses nothing."""
import http.client, http.server, threading, types


def behind_proxy(m, **added):
    """Stands for the mesh in `firewall_bouncer`. `added` are headers that the proxy adds."""
    upstream, turn = http.client.HTTPConnection(m.nodes[0].api.removeprefix("http://")), threading.Lock()

    class Relay(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            with turn:
                upstream.request("GET", self.path, headers={**{k: v for k, v in self.headers.items() if k != "Host"}, **added})
                reply = upstream.getresponse()
                body = reply.read()
            self.send_response_only(reply.status)
            for name in "Content-Type", "Content-Encoding":
                if reply.getheader(name):
                    self.send_header(name, reply.getheader(name))
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return types.SimpleNamespace(tmp=m.tmp, nodes=[types.SimpleNamespace(api=f"http://127.0.0.1:{server.server_port}")])
