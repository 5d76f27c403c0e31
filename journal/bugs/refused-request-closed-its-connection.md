# A refused request closed its connection a minute later

- **Found by** an independent tester (a model), with an etcd put of 20 MB.
- **Cause.** Only the client's frames ended a message's reservation, and a client sends none after the server has ended the stream. Any early refusal of a large message had this effect.
- **Fix.** The connection also finds the server's `RST_STREAM` frames, releases the reservation, and keeps none for that stream's frames in flight.
- **Test.** `TestMessageOfAResetStreamHoldsNoReservation`.
