# The HTTP API and the dashboard's token

## Finding the leader

Reading the leader record would give every client a ZooKeeper session and its start-up time. Clients instead ask all known coordinators
at once, and follow a standby's hint. A paused leader never closes its connection, and a savepoint may take minutes, so a request has no
timeout of its own: every 3 s the client asks who leads, and repeats the request if that has changed.

The first version checked after a failover whether the request had taken effect. That was unnecessary, because the coordinator accepts
repeats, and wrong for `rescale`: the new parallelism is recorded before the restart. Only a savepoint's deletion needs a special case.

## Opening the dashboard

| Option | Problem |
| --- | --- |
| Token in the query | Ends up in histories and proxy logs |
| Session cookie | Cookies ignore ports, so every other local server receives it |
| Basic authentication | A prompt for each coordinator; no link can be printed |
| Token in the fragment (chosen) | The static files must be public; they hold no data |

The link holds a second, read-only token, so that a browser or Prometheus never holds the one that runs code.

## Job jars

With parent-first class loading, a jar with a new version of the meter job would silently run the built-in classes. The jar therefore
takes precedence, except for the API.
