# 734: A second service was refused subscriptions below both limits

**Found by** an independent tester (a model), on all promises.

**How it showed.** One service got 26,215 subscriptions. A second was refused after 5,243, with 31,458 of the promised 32,768 open.

**Cause.** A service could hold four times what was still free, which is four fifths of all only for the first.

**Fix.** The two limits are now the stated ones. etcd's watches use the same places.

**Cost.** Two services can now fill a node, where the old rule always left some places for the next. So `root` has 64 in reserve. A reserve for every
service was rejected on paper, since the 32,769th subscription is promised a refusal. That became [317](317-two-services-took-all-subscriptions.md).

**Test.** `a_second_service_gets_all_that_the_first_has_left_and_others_still_get_some`.
