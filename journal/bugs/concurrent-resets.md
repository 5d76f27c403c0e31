# A delayed `identity reset` changed the identity of a later one

- **Found by** an independent tester (a model), as a lead; a test reproduced it.
- **Symptom.** A reset stalled after its first write, and a second one completed. The first then replaced the cluster ID and emptied the member list, although nodes were admitted again.
- **Cause.** Only the first of a reset's four commits was conditional.
- **Fix.** That commit starts a continuity guard, as a node does, and the others go through it. Every reset revokes all guards, so a replaced one commits nothing more and fails.
- **Cost.** One more commit.
- **Test.** `TestDelayedResetDoesNotChangeTheIdentityOfALaterOne`.
